"""Noise to send, and the check that what was heard is that noise, bit for bit."""

import time
import wave

import numpy as np
from host import HOST, LATENCY_MS

RATE = 48_000
TAI_AHEAD_S = 37

# A stream's WAV loops as if from the show's `start`, which by default is 2027-01-15T08:00:00 TAI.
LOOP_BEGAN_UNIX_S = 1_800_000_000 - TAI_AHEAD_S


def read_sound(file):
    """A row for each frame, a column for each channel, and three bytes in each."""
    with wave.open(str(file)) as sound:
        return np.frombuffer(sound.readframes(sound.getnframes()), np.uint8).reshape(-1, sound.getnchannels(), 3)


def write_noise(file, channels=2, width=3, frames=48_013):
    """Never silent. Returns it as a 24-bit output would play it: frames, channels, three bytes."""
    noise = np.random.default_rng().integers(1, 256, (frames, channels, width), dtype=np.uint8)
    with wave.open(str(file), "wb") as out:
        out.setparams((channels, width, RATE, 0, "NONE", ""))
        out.writeframes(noise.tobytes())
    return np.pad(noise, ((0, 0), (0, 0), (3 - width, 0)))


def firing_times(listened):
    """The Unix time of each frame in a native device's WAV."""
    frames, crystal_ns = np.loadtxt(listened.with_suffix(".csv"), delimiter=",", skiprows=1).T
    unix_ahead = time.time() - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return np.interp(np.arange(frames[-1] + 48), frames, crystal_ns) / 1e9 + unix_ahead


def _from_first_sound(heard):
    heard = heard.reshape(len(heard), -1)
    return heard[heard.any(axis=1).argmax() :]


def _differences(heard, noise):
    """From the loop, entered where `heard` begins, and that place."""
    noise = noise.reshape(len(noise), -1)
    place = (noise == heard[0]).all(axis=1).argmax()
    return (heard != noise[(place + np.arange(len(heard))) % len(noise)]).any(axis=1), place


def assert_played_unbroken(listened, noise, seconds, channels=slice(None)):
    """From its first sound to its very end, a device's WAV is `noise` on a loop. host.py has the one excuse for silence."""
    heard = _from_first_sound(read_sound(listened)[:, channels])
    assert len(heard) >= seconds * RATE
    wrong, _ = _differences(heard, noise)
    if wrong.any():
        deadlines = firing_times(listened)[-len(heard) :][wrong]
        complaint = f"{wrong.sum()} samples differ, from {wrong.argmax() / RATE:.3f} s on; {HOST.testimony(deadlines)}"
        assert not heard[wrong].any() and HOST.hopeless_at(deadlines).all(), complaint
        HOST.blame(f"{wrong.sum()} samples at {listened.stem}")


def assert_recorded_unbroken(heard, noise, seconds, began):
    """The same for a peer's recording of our stream, made since the Unix time `began`, which skips what was not sent."""
    heard = _from_first_sound(heard)
    length = len(heard)
    wrong, place = _differences(heard, noise)
    # A place in the loop tells the time of its capture, but not the lap. One first lap must explain every skip.
    first, last = (int((unix - LOOP_BEGAN_UNIX_S) * RATE // len(noise)) for unix in (began, time.time()))
    laps = [LOOP_BEGAN_UNIX_S + lap * len(noise) / RATE for lap in range(first - 1, last + 1)]
    while wrong.any():
        heard, left_off = heard[wrong.argmax() :], place + wrong.argmax()
        complaint = f"it breaks off {len(heard) / RATE:.3f} s before its end"
        wrong, resumed = _differences(heard, noise)
        assert not wrong[0], complaint
        place = left_off + (resumed - left_off) % len(noise)
        skipped = np.arange(left_off, place)
        laps = [lap for lap in laps if HOST.hopeless_at(lap + skipped / RATE + LATENCY_MS / 1000).all()]
        assert laps, complaint
        HOST.blame(f"{len(skipped)} samples that were never sent")
        length += len(skipped)
    assert length >= seconds * RATE


def _split_mix(states):
    bits = states + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        bits = (bits ^ bits >> np.uint64(shift)) * np.uint64(factor)
    return bits ^ bits >> np.uint64(31)


def is_test_signal(big_endian, stream, channels):
    """Whether these bytes, which begin with a packet, are an unbroken run of a native sender's in the last minute."""
    steps = np.arange(4096 + 48 * channels, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    levels = (_split_mix(steps + np.uint64(seed)).view(np.int64) >> 43 for seed in (1, 2))
    first, second = (np.lib.stride_tricks.sliding_window_view(table & 0xFFFFFF, 48 * channels) for table in levels)
    whole_packets = len(big_endian) - len(big_endian) % (48 * channels * 3)  # a recorder may be stopped in mid-write
    octets = np.frombuffer(big_endian, np.uint8, whole_packets).reshape(-1, 48 * channels, 3)
    heard = np.pad(octets, ((0, 0), (0, 0), (1, 0))).view(">u4")[..., 0]

    tai_ms = int(time.time() + TAI_AHEAD_S) * 1000
    hashes = _split_mix(np.arange(tai_ms - 60_000, tai_ms + 2000, dtype=np.uint64) ^ np.uint64(stream << 44))
    one, other = (hashes & np.uint64(4095)).astype(int), (hashes >> np.uint64(32) & np.uint64(4095)).astype(int)
    start = (first[one, :2] ^ second[other, :2] == heard[0, :2]).all(axis=1).argmax()
    span = slice(start, start + len(heard))
    return np.array_equal(first[one[span]] ^ second[other[span]], heard)
