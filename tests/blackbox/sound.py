"""Noise to send, and the check that what was heard is that noise, bit for bit."""

import time
import wave

import numpy as np

RATE = 48_000
TAI_AHEAD_S = 37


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


def read_so_far(file):
    """Like read_sound(), for a WAV that is still being written, and whose header does not yet give its length."""
    header, _, rest = file.read_bytes().partition(b"data") if file.exists() else (b"", b"", b"")
    channels = int.from_bytes(header[22:24], "little") or 1
    return np.frombuffer(rest[4:], np.uint8, len(rest[4:]) // (3 * channels) * 3 * channels).reshape(-1, channels, 3)


def from_first_sound(heard):
    sounds = heard.any(axis=(1, 2))
    return heard[sounds.argmax() :] if sounds.any() else heard[:0]


def await_sound(pace, listened, seconds=0, channels=slice(None)):
    """A content test waits until a device has played for this long. The others rely on their script's timing."""
    pace.settle(0, lambda: len(from_first_sound(read_so_far(listened)[:, channels])) > seconds * RATE)


def await_playout(pace, listened):
    """A content test waits until the device has played all that was sent before this call."""
    # The WAV is written up to 250 ms after it plays.
    frames = len(read_so_far(listened)) + (pace.latency_ms + 250) * RATE // 1000
    pace.settle(0, lambda: len(read_so_far(listened)) >= frames)


def await_more_sound(pace, listened):
    """A content test waits until the device has played a tenth of a second of what was sent after this call."""
    await_playout(pace, listened)
    frames = len(read_so_far(listened))
    pace.settle(0, lambda: read_so_far(listened)[frames:].any(axis=(1, 2)).sum() >= RATE // 10)


def assert_unbroken(heard, noise, seconds, but_for_silence=False):
    """From its first sound to its very end, it is `noise` on a loop."""
    heard = from_first_sound(heard)
    assert len(heard) >= seconds * RATE
    heard, noise = heard.reshape(len(heard), -1), noise.reshape(len(noise), -1)
    start = (noise == heard[0]).all(axis=1).argmax()
    wrong = (heard != noise[(start + np.arange(len(heard))) % len(noise)]).any(axis=1)
    if but_for_silence:
        wrong &= heard.any(axis=1)
    assert not wrong.any(), f"{wrong.sum()} samples differ, from {wrong.argmax() / RATE:.3f} s on"


def assert_played(pace, heard, noise, seconds):
    """No latency shields a sender that its host starves for long enough. So a content test asks that every sample that
    sounded is the right one in the right place, and its twins ask that none is missing."""
    assert_unbroken(heard, noise, seconds, but_for_silence=not pace.strict)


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
