"""An apply that changes what a sender sends, while that sender cannot be reached."""

import json

from namespaces import LEGS, open_hall
from pace import at_paces
from product import CORVANE, as_file
from sound import write_noise

SHOW = """
name = "Playback"
latency = "100ms"
controller = [{ name = "control", on = "amp" }]
device = [{ name = "amp", kind = "amplifier", grandmaster = true, keeper = true }, { name = "player", kind = "console" }]
stream = [{ name = "music", from = "player", wav = "first.wav" }]
route = [{ stream = "music", to = "amp" }]
"""


@at_paces("deadlines")
def test_an_apply_that_changes_a_streams_file_waits_for_its_sender(tmp_path, pace):
    for name in "first.wav", "second.wav":
        write_noise(tmp_path / name)
    with open_hall(tmp_path, pace) as hall:
        hall.add_bridges()
        show, key = as_file(SHOW, tmp_path / "show.toml"), tmp_path / "show.key"
        hall.run(CORVANE, "key", "new", key, check=True)
        amp, player = (hall.add_machine(name, number) for number, name in enumerate(("amp", "player"), 10))
        for box in player, amp:
            program = box.start(CORVANE, "run", box.name, show, *LEGS, "--key", key, "--state", tmp_path / box.name)
        program.await_that(lambda: json.loads(amp.run(CORVANE, "status", "--json").stdout or "{}").get("verdict") == "protected")
        hall.ip(*(f"link set dev player-{leg} down" for leg in LEGS))
        pace.sleep(3)
        later = as_file(SHOW.replace("first.wav", "second.wav"), tmp_path / "later.toml")
        reply = json.loads(amp.run(CORVANE, "show", "apply", later, "--json", "--wait", 5).stdout)
        assert reply["outcome"] == "pending", reply
