"""The show log has an outage until its receiver's power was cut, and says that its end is unknown."""

import json

import pytest
from forgery import Forgery
from product import rehearse

SHOW = """name = "Gig"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = "amp-{0..7}", kind = "amplifier", switch = "core" }]
stream = [{ name = "mix", from = "desk" }]
route = [{ stream = "mix", to = "amp-*" }]
"""


@pytest.mark.rig
def test_the_log_lacks_at_most_the_last_80_ms(tmp_path):
    cuts_ms = {f"amp-{n}": 4500 + 37 * n for n in range(8)}
    events = [f'{{ at = "{ms}ms", do = "power-off", node = "{node}" }}' for node, ms in ({"desk": 3000} | cuts_ms).items()]
    run = rehearse(tmp_path, SHOW, f'duration = "6s"\nevent = [{", ".join(events)}]', "--lockstep")
    log = [json.loads(line) for line in (run.out / "disks" / "control.jsonl").read_text().splitlines()]
    evidence = Forgery(run, tmp_path)
    for amp in cuts_ms:
        reported = max(gap[4] + gap[5] for gap in evidence.find(amp, "gap"))
        logged = max(each["first_packet"] + each["packets"] for each in log if each.get("kind") == "gap" and each["device"] == amp)
        assert 0 <= reported - logged <= 80, amp


@pytest.mark.rig
def test_the_log_says_which_gaps_were_going_on_when_their_receivers_were_lost(tmp_path):
    """With 20 routes each, the receivers tell their gaps only once a second. amp-2's have ended, and amp-3 is never lost."""
    show = SHOW.replace('amp-{0..7}", kind = "amplifier"', 'amp-{0..3}", outputs = 20, kind = "amplifier"')
    show = show.replace('"mix", from = "desk"', '"mix-{1..20}", from = "desk", channels = 1').replace('"mix"', '"mix-*"')
    night = """duration = "8s"
    event = [{ at = "3s", do = "cut", node = ["amp-0", "amp-1", "amp-3"], traffic = "media" },
             { at = "2.5s", for = "0.5s", do = "cut", node = "amp-2", traffic = "media" },
             { at = "5.5s", do = "power-off", node = ["amp-0", "amp-2"] },
             { at = "5.5s", for = "0.1s", do = "power-off", node = "amp-1" }]"""
    run = rehearse(tmp_path, show, night, "--lockstep")
    log = [json.loads(line) for line in (run.out / "disks" / "control.jsonl").read_text().splitlines()]
    assert {each["device"] for each in log if each["kind"] == "gap"} == {f"amp-{n}" for n in range(4)}
    unknown = {(each["device"], each["output"]) for each in log if each["kind"] == "gap-end-unknown"}
    assert unknown == {(amp, output) for amp in ("amp-0", "amp-1") for output in range(1, 21)}
