"""Two promises of docs/design/routes.md: a swap keeps its old route until the new stream comes, and a last word stands."""
import itertools

import numpy as np

from .history import SILENCE
from .run import MS, S

LONG_DEAD, STILL_SILENT = 500 * MS, 100 * MS


def was_dead(patch, n, life, stream, until):
    """Whether faults had been taking a stream from a receiver for so long that none of it could be on its way."""
    times = np.arange(until - LONG_DEAD - patch.excuses.flight(stream), until, MS)
    packets = patch.excuses.packet_at(stream, life.stamp(times))
    return patch.excuses.judge(stream, n, packets, times, times[0])[0].all()


def may_cut_in(patch, n, life, new, at):
    """A scene keeps its sample, a removal waits for nothing, and a table that was lost is no swap."""
    key, value = (n, new.output, "source"), (new.stream, new.first_channel)
    recalls = (r for r in patch.requests if r.deed == "recall" and r.asked - patch.run.latency < at)
    return (at < patch.stale(n, life) or patch.allows(key, SILENCE, at - 2000, at) is None
            or any((key, value, True) in patch.edits_of(r) and patch.allows(key, value, at, at + 2000) is None
                   and at < r.answered for r in recalls))


def judge_swaps(run, patch):
    for n, life in ((n, life) for n in patch.clocks.devices for life in run.lives[n]):
        for new in (s for s in life.stints if s.first_heard > life.when(s.begin) + STILL_SILENT):
            at = life.when(new.begin)
            olds = [old for old in life.stints if old.output == new.output and old.stream != new.stream and old.stopped
                    and old.begin < new.begin
                    and 0 in (old.end - new.begin, old.end + old.delay - new.begin - new.delay)]
            if olds and min(life.when(new.end), life.seen - run.latency) > at + STILL_SILENT:
                if was_dead(patch, n, life, new.stream, at) and not may_cut_in(patch, n, life, new, at):
                    run.breaks("swap", f"{run.name(n)}:{new.output + 1} drops its route at {at / S:.3f} s for "
                                       f"{run.streams[new.stream]['name']}, which has not come")


def judge_last_words(run, patch, words):
    """`words` has each request's (time, outcome). Only a store that has come back old or empty may change its mind."""
    for name, said in words.items():
        run.figures["last_words_repeated"] += len(said[1:])
        changes = [next(same) for _, same in itertools.groupby(sorted(map(tuple, said)), key=lambda each: each[1])]
        for (first, word), (later, other) in itertools.pairwise(changes):
            if not any(first - S < t < later for t in patch.store_losses):
                run.breaks("last-word", f"{name} is {word} at {first / S:.3f} s, and {other} at {later / S:.3f} s")
