"""Judges what the speakers really fired, from the --listen files."""

import struct
import subprocess
import types
import wave

import numpy as np
import pytest
from forgery import Forgery
from live import RIG
from product import BAD_NIGHT, CLUB, CORVANE, REPOSITORY, rehearse

RATE = 48_000
SAMPLE_NS = 1e9 / RATE
RIFF = REPOSITORY / "shows" / "audio" / "riff.wav"
WORLDS = [
    pytest.param(["--sim", "--latency-ms", 3.5], id="sim"),
    pytest.param(RIG, id="rig", marks=pytest.mark.rig),
]

# The arrays hear the show over different networks, one of them 2 ms late, and then lose their grandmaster.
ROUGH = """
duration = "16s"
event = [
  { at = "7s", for = "4s", do = "cut", link = "stage-array.blue", traffic = "media" },
  { at = "7s", for = "4s", do = "cut", link = "field-array.red", traffic = "media" },
  { at = "7s", for = "4s", do = "delay", link = "field-array.blue", traffic = "media", by = "2ms" },
  { at = "12s", do = "power-off", role = "grandmaster" },
]
"""


def read_wav(path):
    """A 24-bit file as integers, with a column for each channel."""
    with wave.open(str(path)) as file:
        assert (file.getframerate(), file.getsampwidth()) == (RATE, 3)
        raw = np.frombuffer(file.readframes(file.getnframes()), np.uint8).reshape(-1, file.getnchannels(), 3)
    return raw[..., 2].astype(np.int8).astype(np.int32) << 16 | raw[..., 1].astype(np.int32) << 8 | raw[..., 0]


class Speaker:
    def __init__(self, run, name):
        self.samples = read_wav(run.out / "listen" / f"{name}.wav")
        self.marks, self.true_ns = np.loadtxt(run.out / "listen" / f"{name}.csv", delimiter=",", skiprows=1).T

    def window(self, second, length):
        """The samples from a true time on, and the true time at which the first of them fired."""
        first = int(np.interp(second * 1e9, self.true_ns, self.marks))
        assert first + length <= len(self.samples)
        return self.samples[first : first + length], np.interp(first, self.marks, self.true_ns)


def best_shift(piece, whole):
    """The peak of the normalised cross-correlation of `piece` with `whole`, which is taken as a loop."""

    def correlate(short, long):
        return np.fft.irfft(np.fft.rfft(long) * np.conj(np.fft.rfft(short, len(long))), len(long))

    piece, whole = piece[:, 0].astype(float), whole[:, 0].astype(float)
    energy = correlate(np.ones(len(piece)), whole**2)
    return int(np.argmax(correlate(piece, whole) / np.sqrt(np.maximum(energy, 1))))


def lag_ns(first, second, at):
    """How much later `second` fires the sound that `first` fires at a true time."""
    piece, piece_ns = first.window(at, RATE // 10)
    around, _ = second.window(at - 0.3, RATE * 7 // 10)
    start = int(np.interp((at - 0.3) * 1e9, second.true_ns, second.marks))
    shift = best_shift(piece, around)
    assert piece.any() and np.array_equal(around[shift : shift + len(piece)], piece)
    return np.interp(start + shift, second.marks, second.true_ns) - piece_ns


def wrong_samples(speaker, file=RIFF, at_least_s=10):
    """Compares all that was fired, from the first sound on, with the looped file. Returns the samples that differ."""
    loop = read_wav(file)
    first = np.argmax(speaker.samples.any(axis=1))
    fired = speaker.samples[first:, : loop.shape[1]]
    assert len(fired) > at_least_s * RATE
    expected = loop[(best_shift(fired[: len(loop)], loop) + np.arange(len(fired))) % len(loop)]
    return fired[(fired != expected).any(axis=1)]


def listen(folder, scenario, *options):
    names = "stage-array", "field-array", "field-delay"
    run = rehearse(folder, CLUB, scenario, *options, *(word for name in names for word in ("--listen", name)))
    run.assert_holds("play", "align")
    return [Speaker(run, name) for name in names]


@pytest.mark.parametrize("world", WORLDS)
def test_arrays_two_kilometres_apart_fire_the_file_bit_exact_and_within_one_sample(tmp_path, world):
    stage, field, tower = listen(tmp_path, ROUGH, *world)

    seconds = np.arange(6, 15.2, 0.25)
    worst = max(abs(lag_ns(stage, field, at)) for at in seconds)
    print(f"the arrays are at most {worst:.0f} ns apart")
    assert worst < SAMPLE_NS
    assert all(abs(lag_ns(stage, tower, at) - 262e6) < SAMPLE_NS for at in seconds)
    assert all(len(wrong_samples(speaker)) == 0 for speaker in (stage, field, tower))


def test_a_bad_night_is_heard_as_nothing_but_the_silence_that_both_networks_caused(tmp_path):
    stage, field, _ = listen(tmp_path, BAD_NIGHT, "--sim", "--latency-ms", 3.5)

    for speaker in stage, field:
        wrong = wrong_samples(speaker)
        assert not wrong.any()
        assert 0.036 * RATE < len(wrong) < 0.05 * RATE
    assert all(abs(lag_ns(stage, field, at)) < SAMPLE_NS for at in range(26, 104, 3))


FEED = """
latency = "100ms"
grandmaster = [{ name = "gm", switch = "core" }]
switch = [{ name = "core" }]
device = [{ name = ["box", "desk", "screen"], kind = ["stage-box", "console", "led-processor"], switch = "core" }]
stream = [{ name = "feed", from = "box", wav = "feed.wav" }, { name = "view", from = "box", picture = "256x144" }]
route = [{ stream = "feed", to = "desk" }, { stream = "view", to = "screen" }]
"""

EACH_LEG_LOSES_HALF = """
duration = "8s"
event = [
  { at = "4s", do = "loss", link = "box.red", traffic = "media", pattern = "x." },
  { at = "4s", do = "loss", link = "box.blue", traffic = "media", pattern = ".x" },
  { at = "4s", do = "delay", link = "box.blue", traffic = "media", by = "2ms" },
]
"""


@pytest.mark.parametrize("world", WORLDS)
def test_a_64_channel_feed_stays_sample_aligned_and_a_screen_saves_a_new_picture_each_second(tmp_path, world):
    with wave.open(str(tmp_path / "feed.wav"), "wb") as file:
        file.setparams((64, 3, RATE, 0, "NONE", ""))
        file.writeframes(np.random.default_rng(1).bytes(10_007 * 64 * 3))

    run = rehearse(tmp_path, FEED, EACH_LEG_LOSES_HALF, *world, "--listen", "desk", "--listen", "screen")
    run.assert_holds("play")

    assert len(wrong_samples(Speaker(run, "desk"), tmp_path / "feed.wav", at_least_s=5)) == 0
    pictures = [path.read_bytes() for path in (run.out / "listen" / "screen").glob("*.png")]
    assert len(set(pictures)) >= 5
    assert all(picture[1:4] == b"PNG" and struct.unpack(">II", picture[16:24]) == (256, 144) for picture in pictures)


def test_a_recording_that_cannot_be_written_says_so(tmp_path):
    (tmp_path / "night.toml").write_text('duration = "4s"')
    # A file that may not grow fails as one on a full disk does. The evidence is far smaller than the sound.
    command = [CORVANE, "rehearse", CLUB, tmp_path / "night.toml", "--sim", "--listen", "stage-array", "--out", tmp_path / "out"]
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1000; exec "$@"', "sh", *map(str, command)]
    done = subprocess.run(limited, capture_output=True, text=True)
    assert "stage-array.wav, so the recording ends after" in done.stderr


def test_a_delayed_output_that_is_set_to_mute_falls_silent_when_it_unlocks(tmp_path):
    (tmp_path / "show.toml").write_text("""
        switch = [{ name = "core" }]
        grandmaster = [{ name = "gm", switch = "core" }]
        device = [{ name = "desk", kind = "console", switch = "core" },
                  { name = "tower", kind = "amplifier", switch = "core", mute_when_unlocked = true, delay = "5s" }]
        stream = [{ name = "mix", from = "desk" }]
        route = [{ stream = "mix", to = "tower" }]""")
    (tmp_path / "night.toml").write_text('duration = "14s"\nevent = [{ at = "8s", do = "cut", node = "tower" }]')
    out = tmp_path / "out"
    command = [CORVANE, "rehearse", tmp_path / "show.toml", tmp_path / "night.toml", "--sim", "--listen", "tower", "--out", out]
    done = subprocess.run(command, capture_output=True, text=True)
    tower = Speaker(types.SimpleNamespace(out=out), "tower")
    assert tower.window(7, RATE)[0].any()
    assert not tower.window(10, RATE)[0].any()
    assert done.returncode == 0, done.stdout

    forged = Forgery(types.SimpleNamespace(out=out), tmp_path)
    forged.remove("tower", forged.find("tower", "muted"))
    assert "fired while its device said unlocked" in forged.check().stdout
