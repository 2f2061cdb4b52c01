"""Sines to send, and measurements of a recording of them, made as it grows."""

import subprocess
import wave

import numpy as np
from sound import RATE

BLOCK = RATE // 10
LEVEL = 0.9


def write_sines(file, hertz):
    """A loop of one second, with a channel for each frequency."""
    levels = np.round(LEVEL * 2**23 * np.sin(2 * np.pi * np.outer(np.arange(RATE), hertz) / RATE)).astype("<i4")
    with wave.open(str(file), "wb") as out:
        out.setparams((len(hertz), 3, RATE, 0, "NONE", ""))
        out.writeframes(levels.view(np.uint8).reshape(-1, 4)[:, :3].tobytes())


def fit_sine(samples, hertz):
    """The sine near that frequency which fits best: its phase in the middle, and its power over the rest's in dB."""
    times = (np.arange(len(samples)) - (len(samples) - 1) / 2) / RATE
    for corrects_frequency in True, True, False:
        waves = np.array([np.sin(2 * np.pi * hertz * times), np.cos(2 * np.pi * hertz * times)])
        basis = np.vstack([waves, waves * times]) if corrects_frequency else waves
        weights = np.linalg.solve(basis @ basis.T, basis @ samples)
        if corrects_frequency:
            hertz += (complex(*weights[2:]) / complex(*weights[:2])).imag / (2 * np.pi)
    fitted = weights @ basis
    return np.angle(complex(*weights)), 10 * np.log10(np.sum(fitted**2) / np.sum((samples - fitted) ** 2))


class Recording:
    """A device's `--listen` file, whose channels have these sines, and then some that are `silent`.

    It is measured from when all of them sound.
    """

    def __init__(self, stem, hertz, silent=0):
        self.wav, self.csv, self.hertz = stem.with_suffix(".wav"), stem.with_suffix(".csv"), np.array(hertz)
        self.channels, self.next, self.tail = len(hertz) + silent, 0, None
        self.stem, self.part, self.taken, self.block = stem, 1, 0, b""
        self.middles, self.phases, self.sinad_db, self.clicks = [], [], [], []

    def measure(self):
        """What has been written since the last call. Its room on the disk is then given back."""
        while self.wav.exists():
            later = self.stem.with_suffix(f".{self.part + 1}.wav")  # a WAV file cannot count past 4 GiB
            is_whole = later.exists()
            self.measure_file()
            if not is_whole:
                return
            self.wav, self.part, self.taken = later, self.part + 1, 0

    def measure_file(self):
        size = BLOCK * 3 * self.channels
        with self.wav.open("rb") as file:
            start = file.read(200).find(b"data") + 8
            file.seek(start + self.taken)
            while start > 8 and (data := file.read(size - len(self.block))):
                self.block += data
                self.taken += len(data)
                if len(self.block) == size:
                    octets = np.pad(np.frombuffer(self.block, np.uint8).reshape(BLOCK, -1, 3), ((0, 0), (0, 0), (1, 0)))
                    self.measure_block(octets.view("<i4")[:, : len(self.hertz), 0] / 2**31)
                    self.next, self.block = self.next + BLOCK, b""
        if self.taken > 100 << 20:
            subprocess.run(["fallocate", "--punch-hole", "--offset=4096", f"--length={self.taken - 4096}", self.wav])

    def measure_block(self, block):
        if self.tail is None:
            self.tail = block[-2:] if block[-8:].any(axis=0).all() and block[-16:-8].any(axis=0).all() else None
            return
        joined, self.tail = np.vstack([self.tail, block]), block[-2:]
        # Any sine's sample is fixed by the two before it.
        errors = joined[2:] + joined[:-2] - 2 * np.cos(2 * np.pi * self.hertz / RATE) * joined[1:-1]
        if np.abs(errors).max() > 1e-4 or not block.any(axis=0).all():
            self.clicks.append(self.next / RATE)
            return
        phases, sinad_db = zip(*(fit_sine(block[:, index], hertz) for index, hertz in enumerate(self.hertz)))
        self.middles.append(self.next + (BLOCK - 1) / 2)
        self.phases.append(phases)
        self.sinad_db.append(min(sinad_db))

    def seconds(self):
        return len(self.middles) * BLOCK / RATE

    def lags(self, channel):
        """The true time of each block, and how far that channel's sine then was behind a perfect one, in seconds."""
        samples, fired = np.loadtxt(self.csv, np.int64, delimiter=",", skiprows=1, usecols=(0, 1), unpack=True)
        kept = np.array(self.middles) <= samples[-1]
        times = np.interp(np.array(self.middles)[kept], samples, fired / 1e9)
        turn = 2 * np.pi * self.hertz[channel]
        return times, np.unwrap(turn * times - np.array(self.phases)[kept, channel]) / turn


def lag_between(later, earlier, hertz):
    """Of two results of lags(), in seconds, wherever both sounded. It begins within half a cycle of zero."""
    shared = (later[0] >= earlier[0][0]) & (later[0] <= earlier[0][-1])
    apart = later[1][shared] - np.interp(later[0][shared], *earlier)
    return apart - np.round(apart[0] * hertz) / hertz
