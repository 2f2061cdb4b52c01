"""Sound in and out through JACK's dummy backend, whose periods keep to the machine's clock."""

import contextlib
import re
import threading
import time

import numpy as np
import pytest
from host import HOST, LONGEST_STOP_TO_SURVIVE_MS
from namespaces import open_hall
from product import CORVANE, as_file
from sound import RATE, firing_times, read_sound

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
TENTH = RATE // 10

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


@contextlib.contextmanager
def dating(program, text):
    """Yields a list that grows by the Unix time at which `program` prints each such line."""
    times, over = [], threading.Event()

    def follow():
        while not over.wait(0.05):
            times.extend([time.time()] * (program.log.read_text().count(text) - len(times)))

    threading.Thread(target=follow, daemon=True).start()
    try:
        yield times
    finally:
        over.set()


def read_channels(file):
    return (np.pad(read_sound(file), ((0, 0), (0, 0), (1, 0))).view("<i4")[..., 0] / 2**31).T


def worst_click(pieces, pitch):
    """The furthest that a sample is from where the two before it point. A dropped sample gives up to 0.006 at 240 Hz."""
    return max(np.abs(tone[2:] - 2 * np.cos(2 * np.pi * pitch / RATE) * tone[1:-1] + tone[:-2]).max() for tone in pieces)


def sharpness_ppm(pieces, pitch):
    """One slope through the phase of them all."""
    seconds, phases = [], []
    for tone in pieces:
        tenths = (tone * np.exp(-2j * np.pi * pitch / RATE * np.arange(len(tone)))).reshape(-1, TENTH).sum(axis=1)
        seconds.extend((np.arange(len(tenths)) - (len(tenths) - 1) / 2) / 10)
        phases.extend(np.unwrap(np.angle(tenths)))
    return np.polyfit(seconds, phases, 1)[0] / (2 * np.pi * pitch) * 1e6


def stalls_of_the_card(xruns, since):
    """The Unix times at which the machine stopped the dummy card, whose time, unlike a real one's, then stands still.

    An xrun takes its core for a period of 43 ms, most of which the witness must have seen. Without one, it takes 75.
    """
    now = time.time()
    lost = np.minimum(HOST.withheld_ms(since, now).max(axis=0), HOST.most_cores_lost_ms(since, now, crawls=True))
    times = since + np.arange(len(lost)) / 1000
    at_an_xrun = (np.abs(times[:, None] - np.array(xruns)) < 0.25).any(axis=1)
    return times[lost > np.where(at_an_xrun, 32, LONGEST_STOP_TO_SURVIVE_MS)]


def between(stalls, tone, began):
    """The pieces of a tone that no stall touched. A device has half a second to get back into step."""
    tenths = began + np.arange(len(tone) // TENTH) / 10
    touched = np.array([((stalls - 0.4 < at) & (at < stalls + 0.5)).any() for at in tenths])
    cuts = np.flatnonzero(np.diff(touched)) + 1
    assert touched.mean() < 0.4, "this machine stops too often to be judged"
    return np.split(tone, cuts * TENTH)[int(touched[0]) :: 2]


@pytest.mark.realtime
def test_a_tone_passes_from_jack_over_red_and_blue_to_jack_without_a_click(hall, jackd):
    show = as_file(SHOW, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    # Show time, and so each device's clock, runs 20 ppm faster than the card.
    machines["gm"].start_node("grandmaster", show, "--error-ppm", "20")
    box = machines["box"].start_node("device", show, "--jack", "--error-ppm", "-20")
    amp = machines["amp"].start_node("device", show, "--jack", "--verbose", "--listen", hall.folder)
    hall.start("jack_simple_client", "sine")
    began = time.time()
    xruns, gaps = (hall.cleanup.enter_context(dating(*line)) for line in ((jackd, "XRun"), (amp, "gap: ")))
    amp.await_line("plays tone")
    for channel in (1, 2):
        assert hall.run("jack_connect", f"sine:output{channel}", f"box:tone_{channel}").returncode == 0
    time.sleep(4)

    recording = ("-f", hall.folder / "out.wav", "-d", 12, "-b", 24, "-B", 1 << 20)
    recorded_from = time.time()
    recorder = hall.start("jack_rec", *recording, "amp:output_1", "amp:output_2")
    for leg in ("red", "blue"):
        time.sleep(3)
        hall.ip(f"link set dev amp-{leg} down")
        time.sleep(1)
        hall.ip(f"link set dev amp-{leg} up")
    assert recorder.process.wait(timeout=30) == 0
    for device in (amp, box):
        device.interrupt()

    lines = (box.log.read_text() + amp.log.read_text() + jackd.log.read_text()).splitlines()
    logs = "\n".join(line for line in lines if " clock " not in line)
    stalls = stalls_of_the_card(xruns, began)
    if len(stalls):
        HOST.blame("the tone, for a second")
    alone = re.search(r"gaps (\d+), lost on red \d{3,}, lost on blue \d{3,}", logs)
    assert alone and int(alone[1]) <= (len(stalls) if gaps else 0), "each leg carried it alone for a while\n" + logs
    assert all(((stalls < told) & (told < stalls + 1.6)).any() for told in gaps), "gaps are told each second\n" + logs
    carried_from = firing_times(hall.folder / "amp.wav")[-11 * RATE]
    for out, carried, pitch in zip(read_channels(hall.folder / "out.wav"), read_channels(hall.folder / "amp.wav"), PITCHES):
        # The recorder begins before its ports are connected.
        out = between(stalls, out[RATE // 2 : 11 * RATE + RATE // 2], recorded_from + 0.5)
        flat = -sharpness_ppm(between(stalls, carried[-11 * RATE :], carried_from), pitch)
        click, sharp = worst_click(out, pitch), sharpness_ppm(out, pitch)
        print(f"{pitch} Hz: worst click {click:.1e}; {flat:.1f} ppm flat in show time, and {sharp:.1f} sharp after it")
        assert np.concatenate(out).std() == pytest.approx(LEVEL / np.sqrt(2), rel=0.01), logs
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
