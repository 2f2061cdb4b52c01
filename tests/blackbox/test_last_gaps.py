"""The show log has an outage until its receiver's power was cut."""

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
