"""The report of breaks, where it meets spares, edits of the show and stalls."""

import live
import pytest
from patching import add, ask, patchable, show_file
from product import as_file
from test_boxes import plug_in
from test_breaks import breaks_of

pytestmark = pytest.mark.rig


@pytest.mark.parametrize("node, cause", [("array", "receiver"), ("box", "sender")])
def test_a_box_that_dies_is_not_a_command_once_a_spare_has_replaced_it(tmp_path, node, cause):
    with patchable(tmp_path, "--also", show_file(tmp_path)) as (plant, api):
        live.sleep(6)
        plug_in(plant, api, "spare-1", node)
        ask(plant, "box", "replace", node, "spare-1")
        live.sleep(4)
        assert [it["cause"] for it in breaks_of(api)] in ([cause], ["unknown"]), ask(plant, "report")


@pytest.mark.parametrize("played_s", [1, 6])
def test_the_removal_of_a_stream_does_not_blame_its_sender(tmp_path, played_s):
    with patchable(tmp_path) as (plant, api):
        live.sleep(played_s)
        ask(plant, "stream", "remove", "main", "--remove-routes")
        live.sleep(2)
        assert {it["cause"] for it in breaks_of(api)} <= {"command"}, ask(plant, "report")


@pytest.mark.parametrize("frozen_ms", [100, 300, 2000])
def test_a_frozen_rack_has_lost_all_that_time(tmp_path, frozen_ms):
    with patchable(tmp_path) as (plant, api):
        live.sleep(2)
        plant.fault("freeze", "node=array", f"for={frozen_ms}ms")
        live.sleep(frozen_ms / 1000 + 2)
        assert sum(it["lost_ms"] for it in breaks_of(api)) == pytest.approx(frozen_ms, abs=15), ask(plant, "report")


@pytest.mark.xfail(strict=True, reason="its routes leave the store with it, so its silence is listed only as untold")
def test_a_dead_racks_break_ends_when_it_is_taken_out_of_the_show(tmp_path):
    with patchable(tmp_path) as (plant, api):
        api.acknowledged(add("keys", "wedge-1"))
        live.sleep(2)
        plant.fault("power-off", "node=wedge-1")
        live.sleep(3)
        fewer = as_file(show_file(tmp_path).read_text().replace("wedge-{1..3}", "wedge-{2..3}"), tmp_path / "fewer.toml")
        ask(plant, "show", "apply", fewer, "--switched-off", "wedge-1", "--remove-routes")
        live.sleep(3)
        assert [it["ongoing"] for it in breaks_of(api)] == [False], ask(plant, "report")
