"""The console's new requests are not taken for retries."""

import pytest
from browser import chromium
from live import PATIENCE_S, eventually, running
from patching import apis_of, show_file
from product import key_file
from test_console_answers import outcome_of
from test_console_handling import BE_PATIENT

pytestmark = pytest.mark.rig


def test_the_console_needs_no_keepers_after_a_lost_store(tmp_path):
    show, disks = show_file(tmp_path), tmp_path / "disks"
    keepers = '{ name = "keeper-{1..3}", kind = "stage-box", switch = "core", keeper = true, voter = false },'
    show.write_text(show.read_text().replace("device = [", "device = [" + keepers))
    with running("up", show, "--disks", disks, "--key", key_file(tmp_path)) as plant, chromium() as page:
        api = apis_of(plant)["control"]

        def mute(output):
            page.press(f"Mute {output}")
            return outcome_of(page, f"Mute {output}")

        eventually(api.is_settled)
        page.open(api.address.geturl())
        page.find("main > *")
        page.run(BE_PATIENT)
        page.go("outputs")
        assert ": acknowledged" in mute("array:1")
        plant.fault("power-off", "node=control")
        plant.fault("power-off", "node=keeper-*")
        eventually(lambda: all(plant.node(it)["power"] == "off" for it in ("control", "keeper-3")) and not api.is_settled())
        assert [file.unlink() for file in disks.glob("control.*")]
        plant.fault("power-on", "node=control")
        assert plant.ask("output", "mute", "array:8", "--wait", PATIENCE_S).returncode == 0
        page.find("[aria-label='Mute array:8'][aria-pressed=true]")
        assert ": acknowledged" in mute("array:2")
