"""Sound in and out through JACK's dummy backend, whose periods keep to the machine's clock."""

import re

import numpy as np
import pytest
from namespaces import open_hall
from pace import at_real_limits
from product import CORVANE, as_file
from sound import RATE, read_so_far, read_sound

SHOW = """
name = "Sound cards"
voters = "devices"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2 },
]
stream = [{ name = "tone", from = "box" }]
route = [{ stream = "tone", to = "amp" }]
"""
HOSTS = {"gm": 3, "box": 4, "amp": 5}
TENTH = RATE // 10

# What jack_simple_client plays on its two ports.
PITCHES = (240, 720)
LEVEL = 0.2


@pytest.fixture
def hall(tmp_path, pace, monkeypatch):
    monkeypatch.setenv("JACK_NO_START_SERVER", "1")
    with open_hall(tmp_path, pace, own_mounts=True) as opened:
        # JACK keeps its servers here. So the test meets no other, and leaves nothing behind.
        if (mounted := opened.run("mount", "-t", "tmpfs", "jack", "/dev/shm")).returncode != 0:
            pytest.skip(f"this machine gives no private /dev/shm: {mounted.stderr.strip()}")
        opened.add_bridges()
        yield opened


@pytest.fixture
def jackd(hall):
    timeout_ms = hall.pace.timeout(2) * 1000
    server = hall.start("jackd", "--sync", "--timeout", timeout_ms, "-d", "dummy", "--rate", RATE, "--period", "2048")
    assert hall.run("jack_wait", "--wait", "--timeout", hall.pace.timeout(20)).returncode == 0, server.log.read_text()
    return server


def levels(sound):
    """A row for each channel."""
    return (np.pad(sound, ((0, 0), (0, 0), (1, 0))).view("<i4")[..., 0] / 2**31).T


def worst_click(tone, pitch):
    """The furthest that a sample is from where the two before it point. A dropped sample gives up to 0.006 at 240 Hz."""
    return np.abs(tone[2:] - 2 * np.cos(2 * np.pi * pitch / RATE) * tone[1:-1] + tone[:-2]).max()


def sharpness_ppm(tone, pitch):
    tenths = (tone * np.exp(-2j * np.pi * pitch / RATE * np.arange(len(tone)))).reshape(-1, TENTH).sum(axis=1)
    return np.polyfit(np.arange(len(tenths)) / 10, np.unwrap(np.angle(tenths)), 1)[0] / (2 * np.pi * pitch) * 1e6


def is_clean(tone, pitch):
    return tone.std() == pytest.approx(LEVEL / np.sqrt(2), rel=0.01) and worst_click(tone, pitch) < 1e-4


def start_tone(hall):
    """From JACK into the box, and from the amplifier into JACK. Returns the two."""
    show = as_file(hall.pace.show(SHOW), hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    # Show time, and so each device's clock, runs 20 ppm faster than the card.
    machines["gm"].start_node("grandmaster", show, "--error-ppm", "20")
    box = machines["box"].start_node("device", show, "--jack", "--error-ppm", "-20")
    amp = machines["amp"].start_node("device", show, "--jack", "--verbose", "--listen", hall.folder)
    sine = hall.start("jack_simple_client", "sine")
    amp.await_line("plays tone")
    box.await_line("JACK has")
    for channel in (1, 2):
        sine.await_that(lambda: hall.run("jack_connect", f"sine:output{channel}", f"box:tone_{channel}").returncode == 0, 0)
    return box, amp


def record(hall, seconds):
    options = ("-f", hall.folder / "out.wav", "-d", seconds, "-b", 24, "-B", 1 << 20)
    return hall.start("jack_rec", *options, "amp:output_1", "amp:output_2")


BOTH_LEGS_CARRIED_IT_ALONE = r"gaps 0, lost on red \d{3,}, lost on blue \d{3,}"


@at_real_limits
def test_a_tone_passes_from_jack_over_red_and_blue_to_jack_without_a_click(hall, jackd):
    box, amp = start_tone(hall)
    hall.pace.sleep(4)

    recorder = record(hall, 12)
    for leg in ("red", "blue"):
        hall.pace.sleep(3)
        hall.ip(f"link set dev amp-{leg} down")
        hall.pace.sleep(1)
        hall.ip(f"link set dev amp-{leg} up")
    assert recorder.wait() == 0
    for device in (amp, box):
        device.interrupt()

    lines = (box.log.read_text() + amp.log.read_text() + jackd.log.read_text()).splitlines()
    logs = "\n".join(line for line in lines if " clock " not in line)
    assert re.search(BOTH_LEGS_CARRIED_IT_ALONE, logs) and "gap: " not in logs, logs
    outs, carrieds = (levels(read_sound(hall.folder / name)) for name in ("out.wav", "amp.wav"))
    for out, carried, pitch in zip(outs, carrieds, PITCHES, strict=True):
        out = out[RATE // 2 : 11 * RATE + RATE // 2]  # the recorder begins before its ports are connected
        flat = -sharpness_ppm(carried[-11 * RATE :], pitch)
        click, sharp = worst_click(out, pitch), sharpness_ppm(out, pitch)
        print(f"{pitch} Hz: worst click {click:.1e}; {flat:.1f} ppm flat in show time, and {sharp:.1f} sharp after it")
        assert is_clean(out, pitch), logs
        assert flat == pytest.approx(20, abs=10), "each second of the card's fills more samples of show time\n" + logs
        assert sharp == pytest.approx(0, abs=10), logs


def test_a_tone_passes_from_jack_to_jack_over_each_leg_alone(hall, jackd):
    """The dummy card loses the time for which its host stalls, and no buffer can hide that. So only the test above can
    forbid every click. This one asks for clean sound on each leg alone, and that no packet is lost on the way."""
    box, amp = start_tone(hall)
    recorder = record(hall, 3600)

    def await_clean_sound():
        sent_from_now = len(read_so_far(hall.folder / "out.wav")) + (hall.pace.latency_ms + 500) * RATE // 1000

        def has_come():
            sound = read_so_far(hall.folder / "out.wav")[sent_from_now:][-RATE // 2 :]
            return len(sound) == RATE // 2 and all(map(is_clean, levels(sound), PITCHES))

        recorder.await_that(has_come)

    await_clean_sound()
    for leg in ("red", "blue"):
        hall.ip(f"link set dev amp-{leg} down")
        await_clean_sound()
        hall.ip(f"link set dev amp-{leg} up")
        await_clean_sound()
    amp.await_that(lambda: re.search(BOTH_LEGS_CARRIED_IT_ALONE, amp.log.read_text()))
    for device in (amp, box):
        device.interrupt()
    assert "gap: " not in amp.log.read_text()


def test_a_device_with_no_server_or_too_long_a_period_is_refused_with_the_fix(hall, request):
    show = as_file(SHOW.replace("100ms", "10ms"), hall.folder / "show.toml")
    amp = hall.add_machine("amp", HOSTS["amp"])
    command = (CORVANE, "device", "amp", "--show", show, "--red", "red", "--blue", "blue", "--jack")
    assert "start jackd" in amp.run(*command).stderr
    request.getfixturevalue("jackd")
    assert "a period of 2048 frames takes 45.7 ms" in amp.run(*command).stderr
