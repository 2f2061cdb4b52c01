"""An OSC mute that lay unread at a frozen controller does not act over what the crew has done since."""

from live import PATIENCE_S, eventually, rig_module, sleep
from patching import patchable
from test_leaderless_mutes import two_controllers
from test_osc import Desk

pytestmark = rig_module("osc-pauses")


def test_a_controller_that_wakes_does_not_obey_a_mute_that_was_undone_meanwhile(tmp_path):
    with Desk("127.0.0.1") as desk:
        senders = f"lights=127.0.0.1:{desk.getsockname()[1]}"
        with two_controllers(tmp_path, "--osc", "127.0.0.1:0", "--osc-senders", senders) as plant:
            first = plant.leader()
            second = next(each for each in plant.apis if each is not first)
            eventually(lambda: desk.told("verdict"))
            plant.rig.fault("freeze", f"node={first.get('/controller')['name']}", "for=15s")
            eventually(lambda: second.get("/controller")["leading"] and second.is_settled())
            desk.command("mute", "s", "array")
            for verb in "mute", "unmute":
                assert plant.rig.ask("output", verb, "array", "--wait", PATIENCE_S, "--controller", second.address.geturl()).returncode == 0
            sleep(20)
            assert plant.levels() == {(False, 0)}


def test_a_controller_that_still_leads_when_it_wakes_obeys_the_mute(tmp_path):
    with Desk("127.0.0.1") as desk:
        senders = f"lights=127.0.0.1:{desk.getsockname()[1]}"
        with patchable(tmp_path, "--osc", "127.0.0.1:0", "--osc-senders", senders) as (plant, api):
            eventually(lambda: desk.told("verdict") == ["protected"])
            plant.fault("freeze", "role=controller", "for=6s")
            sleep(1)
            desk.command("mute", "s", "array")
            eventually(lambda: {each["muted"] for each in api.get("/outputs?receiver=array")["outputs"]} == {True})
