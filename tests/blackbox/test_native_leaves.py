"""A receiver that leaves a stream costs no sound, on real bridges that act on its IGMP."""

import numpy as np
from pace import at_real_limits
from product import rehearse
from sound import RATE, from_first_sound, read_sound, write_noise
from test_native_rehearsal import kernel  # noqa: F401

SHOW = """
latency = "250ms"
switch = [{ name = "core" }, { name = "edge", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = "amp-{1..%d}", kind = "amplifier", switch = "%s", outputs = 1 }]
stream = [{ name = "a", from = "desk", channels = 1, wav = "a.wav" }, { name = "b", from = "desk", channels = 1, wav = "b.wav" }]
route = [{ stream = "a", to = "amp-*" }]
"""


def swap(at, amp, stream):
    return f'{{ at = "{at:.3f}s", do = "swap-route", node = "amp-{amp}", output = 1, stream = "{stream}" }}'


def silences_in_ms(folder, pace, amps, switch, seconds, events):
    """A list for each amplifier."""
    for name in "ab":
        write_noise(folder / f"{name}.wav", channels=1)
    names = [f"amp-{number + 1}" for number in range(amps)]
    night = f'duration = "{seconds}s"\nevent = [{", ".join(events)}]'
    run = rehearse(folder, SHOW % (amps, switch), night, "--native", *(f"--listen={name}" for name in names), prefix=pace.prefix)
    run.assert_holds("play", "gaps", "ack")
    assert run.report["requests_acknowledged"] == sum("swap-route" in event for event in events)
    heard = (from_first_sound(read_sound(run.out / "listen" / f"{name}.wav")).any(axis=(1, 2)) for name in names)
    edges = (np.flatnonzero(np.diff(each)) for each in heard)
    return [[(end - start) * 1000 / RATE for start, end in zip(each[::2], each[1::2])] for each in edges]


@at_real_limits
def test_a_swap_back_just_as_the_bridge_acts_on_the_leave_has_no_gap(tmp_path, pace):
    events = []
    for turn in range(30):
        at, amp = 7 + 5 * (turn // 3) + 0.3 * (turn % 3), turn % 3 + 1
        events += [swap(at, amp, "b"), swap(at + 1.99 + 0.002 * turn, amp, "a")]
    assert silences_in_ms(tmp_path, pace, 3, "core", 57, events) == [[], [], []]


@at_real_limits
def test_a_neighbours_leave_does_not_outlast_a_silent_cut(tmp_path, pace):
    events = []
    for at in 6, 13.07, 20.14:
        events += [f'{{ at = "{at}s", for = "4s", do = "cut", node = "amp-1" }}', swap(at + 0.5, 2, "b"), swap(at + 5.5, 2, "a")]
    cut_off, neighbour = silences_in_ms(tmp_path, pace, 2, "edge", 28, events)
    assert len(cut_off) == 3 and max(cut_off) <= 4030 and not neighbour
