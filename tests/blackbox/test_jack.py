"""Sound in and out through JACK's dummy backend, whose periods keep to the machine's clock."""

import re
import time

import numpy as np
import pytest
from namespaces import open_hall
from product import CORVANE, as_file
from sound import read_sound

pytestmark = pytest.mark.unwitnessed

SHOW = """
name = "Sound cards"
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
RATE = 48_000

# What jack_simple_client plays on its two ports.
PITCHES = (240, 720)
LEVEL = 0.2


@pytest.fixture
def hall(tmp_path, monkeypatch):
    monkeypatch.setenv("JACK_NO_START_SERVER", "1")
    with open_hall(tmp_path, own_mounts=True) as opened:
        # JACK keeps its servers here. So the test meets no other, and leaves nothing behind.
        if (mounted := opened.run("mount", "-t", "tmpfs", "jack", "/dev/shm")).returncode != 0:
            pytest.skip(f"this machine gives no private /dev/shm: {mounted.stderr.strip()}")
        opened.add_bridges()
        yield opened


@pytest.fixture
def jackd(hall):
    server = hall.start("jackd", "--sync", "--timeout", "2000", "-d", "dummy", "--rate", RATE, "--period", "2048")
    assert hall.run("jack_wait", "--wait", "--timeout", "20").returncode == 0, server.log.read_text()
    return server


def read_channels(file):
    return (np.pad(read_sound(file), ((0, 0), (0, 0), (1, 0))).view("<i4")[..., 0] / 2**31).T


def worst_click(tone, pitch):
    """The furthest that a sample is from where the two before it point. A dropped sample gives up to 0.006 at 240 Hz."""
    return np.abs(tone[2:] - 2 * np.cos(2 * np.pi * pitch / RATE) * tone[1:-1] + tone[:-2]).max()


def sharpness_ppm(tone, pitch):
    tenths = (tone * np.exp(-2j * np.pi * pitch / RATE * np.arange(len(tone)))).reshape(-1, RATE // 10).sum(axis=1)
    return np.polyfit(np.arange(len(tenths)) / 10, np.unwrap(np.angle(tenths)), 1)[0] / (2 * np.pi * pitch) * 1e6


@pytest.mark.realtime
def test_a_tone_passes_from_jack_over_red_and_blue_to_jack_without_a_click(hall, jackd):
    show = as_file(SHOW, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    # Show time, and so each device's clock, runs 20 ppm faster than the card.
    machines["gm"].start_node("grandmaster", show, "--error-ppm", "20")
    box = machines["box"].start_node("device", show, "--jack", "--error-ppm", "-20")
    amp = machines["amp"].start_node("device", show, "--jack", "--verbose", "--listen", hall.folder)
    hall.start("jack_simple_client", "sine")
    amp.await_line("plays tone")
    for channel in (1, 2):
        assert hall.run("jack_connect", f"sine:output{channel}", f"box:tone_{channel}").returncode == 0
    time.sleep(4)

    recording = ("-f", hall.folder / "out.wav", "-d", 12, "-b", 24, "-B", 1 << 20)
    recorder = hall.start("jack_rec", *recording, "amp:output_1", "amp:output_2")
    for leg in ("red", "blue"):
        time.sleep(3)
        hall.ip(f"link set dev amp-{leg} down")
        time.sleep(1)
        hall.ip(f"link set dev amp-{leg} up")
    assert recorder.process.wait(timeout=30) == 0
    for device in (amp, box):
        device.interrupt()

    logs = box.log.read_text() + amp.log.read_text() + jackd.log.read_text()
    assert re.search(r"gaps 0, lost on red \d{3,}, lost on blue \d{3,}", logs), "each leg carried it alone for a while"
    for out, carried, pitch in zip(read_channels(hall.folder / "out.wav"), read_channels(hall.folder / "amp.wav"), PITCHES):
        out = out[RATE // 2 : 11 * RATE + RATE // 2]  # the recorder begins before its ports are connected
        flat = -sharpness_ppm(carried[-11 * RATE :], pitch)
        click, sharp = worst_click(out, pitch), sharpness_ppm(out, pitch)
        print(f"{pitch} Hz: worst click {click:.1e}; {flat:.1f} ppm flat in show time, and {sharp:.1f} sharp after it")
        assert out.std() == pytest.approx(LEVEL / np.sqrt(2), rel=0.01), logs
        assert click < 1e-4, logs
        assert flat == pytest.approx(20, abs=10), "each second of the card's fills more samples of show time\n" + logs
        assert sharp == pytest.approx(0, abs=10), logs


def test_a_device_with_no_server_or_too_long_a_period_is_refused_with_the_fix(hall, request):
    show = as_file(SHOW.replace("100ms", "10ms"), hall.folder / "show.toml")
    amp = hall.add_machine("amp", HOSTS["amp"])
    command = (CORVANE, "device", "amp", "--show", show, "--red", "red", "--blue", "blue", "--jack")
    assert "start jackd" in amp.run(*command).stderr
    request.getfixturevalue("jackd")
    assert "a period of 2048 frames takes 45.7 ms" in amp.run(*command).stderr
