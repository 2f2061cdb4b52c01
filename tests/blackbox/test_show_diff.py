"""What `show diff` says that an apply will leave is what then plays."""

import pytest
from field_plant import SHOW, field_api, field_plant  # noqa: F401
from patching import add, remove
from test_console_handling import delays


@pytest.mark.rig
@pytest.mark.parametrize("written, played", [(None, 240), (0, 0), (96, 96)])
def test_a_diff_lists_the_crews_delay_that_a_new_route_will_keep(api, written, played):
    assert api.patch(add("keys", "wedge", delay_samples=240)).status == 200
    assert api.patch(remove("wedge")).status == 200
    delay = "" if written is None else f", delay_samples = {written}"
    later = SHOW.replace("route = [", f'route = [{{ stream = "main", to = "wedge"{delay} }}, ')
    left = api.send("POST", "/show/diff", {"text": later}).json["live_differences"]
    assert api.send("PUT", "/show?wait_ms=20000", {"text": later}).status == 200
    assert delays(api) == {1: played, 2: played}
    kept = [each["name"] for each in left if "(5ms)" in each["detail"]]
    assert kept == (["wedge:1", "wedge:2"] if played != written else []), left


@pytest.mark.rig
def test_a_diff_does_not_advise_giving_the_show_file_to_a_command_that_refuses_it(plant, api, tmp_path):
    assert api.patch(add("keys", "array")).status == 200
    said = plant.ask("show", "diff", tmp_path / "show.toml").stdout
    assert "use `corvane route`, or restore a backup or import a sheet that you made earlier" in said
