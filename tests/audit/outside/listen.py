"""The --listen files, sample by sample, against what the converters' records say was played."""
import wave

import numpy as np

from .plant import LOOP
from .run import MS, S

UNMARKED = -1


def read_wav(path):
    with wave.open(str(path)) as file:
        raw = np.frombuffer(file.readframes(file.getnframes()), np.uint8).reshape(-1, file.getnchannels(), 3)
    return raw[..., 0] | raw[..., 1].astype(np.int32) << 8 | raw[..., 2].astype(np.int32) << 16


def expected_sound(run, plant, life, first, shape):
    """Where a stream plays that we did not mark, the converter's own comparison must do."""
    sound = np.zeros(shape, np.int32)
    for _, output, channels, stream, channel, outcome, _, samples, stamp, fire, *_ in life.said["played"]:
        fires = np.arange(max(fire, first), min(fire + samples, first + shape[0]))
        if outcome != "late" and len(fires) and run.streams[stream]["name"] not in plant.marks:
            sound[fires[0] - first:fires[-1] + 1 - first, output:output + channels] = UNMARKED
        elif outcome != "late" and len(fires):
            marks = plant.marks[run.streams[stream]["name"]] + channel + np.arange(channels)
            places = (fires - fire + stamp - life.first_sample) % LOOP
            sound[fires[0] - first:fires[-1] + 1 - first, output:output + channels] = places[:, None] + marks * LOOP
    return sound


def judge_listen(run, plant):
    """A machine that died left no whole WAV."""
    heard_on = [(share, path) for share in run.shares for path in sorted(share.folder.glob("listen/*.wav"))
                if not share.died and share.holds(run.place[path.stem])]
    for share, path in heard_on:
        sound, rows = read_wav(path), np.loadtxt(path.with_suffix(".csv"), np.int64, delimiter=",", skiprows=1)
        for life in (life for life in run.lives[run.place[path.stem]] if life.share is share):
            own = rows[(rows[:, 1] >= life.on) & (rows[:, 1] < life.off)]
            if not len(own):
                if life.off - life.timed > S:
                    run.breaks("listen", f"{path.name} lacks the life from {life.on / S:.3f} s")
                continue
            first = life.first_sample + round((own[0, 1] + life.offset(own[0, 1])) * 48 / MS)
            error = np.abs(life.when(first + own[:, 0] - own[0, 0]) - own[:, 1])[own[:, 1] < life.times[-1]]
            if error.max(initial=0) > 1000:
                run.breaks("listen", f"{path.stem}.csv is {error.max():.0f} ns from the clock's readings")
            heard = sound[own[0, 0]:own[-1, 0]]
            expected = expected_sound(run, plant, life, first, heard.shape)
            wrong = ((heard != expected) & (expected != UNMARKED)).any(axis=1)
            run.figures["samples_heard"] += int(np.count_nonzero(expected > 0))
            if wrong.any():
                at = life.when(first + wrong.argmax()) / S
                run.breaks("listen", f"{path.name} differs from the records in {wrong.sum()} samples from {at:.4f} s")
