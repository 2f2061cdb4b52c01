"""The promises play and gaps, packet by packet, on each route that a receiver began. patch.py judges which it began."""
import collections
import dataclasses
import itertools
import math

import numpy as np

from .excuses import Excuses
from .run import MS, NEVER, S

TO_REPORT = 110 * MS


@dataclasses.dataclass
class Stint:
    """One route, from the stamp at which it started to the one at which it stopped."""
    output: int
    channels: int
    stream: int
    first_channel: int
    delay: int
    begin: int
    end: int
    stopped: int = 0  # the stamp that it was given. A picture begun before that is shown to its end
    follows: object = None  # the picture of another frame rate that it took over from, without a break
    first_heard: float = NEVER  # the true time of the first stamp that it played
    last_withheld: float = -NEVER  # of the last that it left out for want of a table. patch.py judges whether it might


def starts_of(run, life):
    """A route that has yet to sound starts again, sooner, when an older packet comes in time."""
    starts, latest = [], {}
    for t, output, *route, stamp in life.said["started"]:
        since, same = latest.get(output, (NEVER, None))
        if (same and same[1:-1] == route and stamp < same[-1] and t < life.when(stamp) + run.latency
                and not any(r[1] == output and since <= r[0] <= t for r in life.said["stopped"])):
            same[-1] = stamp
        else:
            starts.append([output, *route, stamp])
            latest[output] = t, starts[-1]
    return starts


def stints_of(run, life, excuses):
    stints = [Stint(*start, life.stamp(life.seen) + 48000) for start in starts_of(run, life)]
    for output in {stint.output for stint in stints}:
        stops = [r[2] for r in life.said["stopped"] if r[1] == output]
        for stint, stamp in zip((s for s in stints if s.output == output), stops):
            stint.end = stint.stopped = stamp
    for old, new in itertools.permutations((s for s in stints if excuses.frame(s.stream)), 2):
        longer = math.ceil(excuses.frame(old.stream)) - math.ceil(excuses.frame(new.stream))
        if old.output == new.output and longer and new.begin == old.end + max(longer + old.delay - new.delay, 0):
            new.follows = old
    for stint in stints:
        if excuses.frame(stint.stream):  # A picture's stamp is the start of its frame.
            stint.begin, stint.end = (excuses.next_frame(stint.stream, stamp) for stamp in (stint.begin, stint.end))
    return stints


def blocks_of(run, life, excuses):
    """What the converters took in time, as (output, channels, stream, first channel, outcome, stamp, end, lag)."""
    for _, output, channels, stream, first, outcome, _, samples, stamp, fire, *_ in life.said["played"]:
        if outcome != "late":
            yield output, channels, stream, first, outcome, stamp, stamp + samples, fire - stamp
    for _, output, stream, outcome, _, first, packets, stamp, fire, *_ in life.said["shown"]:
        if outcome != "late":
            begin, end = (excuses.stamp_of(stream, packet) for packet in (first, first + packets))
            yield output, 1, stream, 0, outcome, begin, end, fire - stamp - math.ceil(excuses.frame(stream))


def judge_blocks(run, n, life, stints, blocks, excuses):
    """Nothing is wrong, twice, out of place or outside its route."""
    def where(output, stamp):
        return f"{run.name(n)}:{output + 1} at {life.when(stamp) / S:.3f} s"

    fired, routed = collections.defaultdict(list), collections.defaultdict(list)
    for s in sorted(stints, key=lambda s: s.begin):
        spans = routed[s.output, s.channels, s.stream, s.first_channel, run.latency * 48 // MS + s.delay]
        spans.append((spans.pop()[0] if spans and spans[-1][1] == s.begin else s.begin, s.end))
    for output, channels, stream, first, outcome, begin, end, lag in blocks:
        if outcome != "intact":
            run.breaks("play", f"{where(output, begin)} plays wrong samples")
        if not any(a <= begin and end <= b for a, b in routed[output, channels, stream, first, lag]):
            run.breaks("play", f"{where(output, begin)} plays outside its route, or at the wrong time")
        for channel in range(output, output + channels):
            fired[channel, "fire", excuses.frame(stream)].append((begin + lag, end + lag, begin))
            fired[channel, stream, first + channel - output].append((begin, end, begin))
    for (channel, *_), spans in fired.items():
        spans.sort()
        for (_, end, _), (begin, _, stamp) in zip(spans, spans[1:]):
            if begin < end:
                run.breaks("play", f"{where(channel, stamp)} plays twice")


def judge_frame_rates(run, n, life, blocks, excuses):
    """A picture fires at an instant, so one of another rate may follow within its frame. The two may not interleave."""
    fired = collections.defaultdict(list)
    for output, _, stream, _, _, begin, end, lag in blocks:
        frame = excuses.frame(stream)
        first, last = (excuses.next_frame(stream, t + 1) for t in (begin, end - 1)) if frame else (begin, end - 1)
        fired[output].append((first + lag, last + lag, frame, begin))
    for output, spans in fired.items():
        for (_, last, frame, _), (first, _, other, stamp) in itertools.pairwise(sorted(spans)):
            if frame != other and first < last:
                run.breaks("play", f"{run.name(n)}:{output + 1} at {life.when(stamp) / S:.3f} s shows two streams")


def judge_picture_routes(run, n, life, excuses):
    """Single pictures could still alternate, so two routes may share a display for the longer frame at most."""
    shown = collections.defaultdict(list)
    for s in life.stints:
        if frame := math.ceil(excuses.frame(s.stream)):
            shown[s.output].append((s.begin + frame + s.delay, s.end + frame + s.delay, frame))
    for output, spans in shown.items():
        for (_, end, frame), (begin, other_end, other) in itertools.combinations(sorted(spans), 2):
            if min(end, other_end) - begin > max(frame, other):
                run.breaks("play", f"{run.name(n)}:{output + 1} has two routes at {life.when(begin) / S:.3f} s")


def last_reportable(run, n, life):
    """The last deadline whose gap a receiver had time to report."""
    end = life.seen
    for freeze in sorted(run.freezes[n], key=lambda f: -f.begin):
        if freeze.begin < end <= freeze.end + TO_REPORT + run.order_lag:
            end = freeze.begin
    return end - TO_REPORT - run.order_lag


def judge_stint(run, n, life, stint, blocks, excuses):
    def packet_at(stamp):
        return excuses.packet_at(stint.stream, stamp)

    first = packet_at(stint.begin)
    packets = np.arange(first, packet_at(stint.end - 1) + 1)
    heard, reported = np.zeros(len(packets), int), np.zeros(len(packets), int)
    for *_, begin, end, _ in blocks:
        begin, end = max(begin, stint.begin), min(end, stint.end)
        if begin < end:
            heard[packet_at(begin) - first:packet_at(end - 1) + 1 - first] = 1
    withheld = np.zeros(len(packets), bool)
    for _, output, stream, begin, count, cause in life.said["gap"]:
        if (output, stream) == (stint.output, stint.stream):
            gap = slice(max(begin - first, 0), max(begin + count - first, 0))
            reported[gap] += 1
            withheld[gap] |= cause == "no-table"
    times = life.when(excuses.stamp_of(stint.stream, packets))
    deadlines, stint.first_heard = times + excuses.flight(stint.stream), times[heard > 0].min(initial=NEVER)
    due = deadlines < life.seen - run.order_lag
    where = f"{run.name(n)}:{stint.output + 1} ({run.streams[stint.stream]['name']})"
    unreportable = (deadlines >= last_reportable(run, n, life)) & (reported == 0)
    wrong = (heard + reported != 1) & ~unreportable
    for packet in np.flatnonzero(unreportable[1:] & (heard[1:] == 0)) + 1:
        withheld[packet] = withheld[packet - 1]  # The silence went on, and the power went before its next report.
    if wrong.any():
        run.breaks("gaps", f"{where} misreports {wrong.sum()} packets from {times[wrong][0] / S:.3f} s")
    missed = due & (heard == 0)
    run.figures.update(packets_played=int(heard.sum()), gaps_true=int(missed.sum()))
    if missed.any():
        taken, allowed = excuses.judge(stint.stream, n, packets[missed], times[missed], times[0])
        stint.last_withheld = times[missed][withheld[missed] & ~allowed].max(initial=-NEVER)
        allowed |= withheld[missed]
        run.figures.update(gaps_allowed=int((allowed & ~taken).sum()), avoidable_gaps=int((~allowed).sum()))
        if not allowed.all():
            owed = times[missed][~allowed] / S
            run.breaks("play", f"{where} misses {len(owed)} owed packets from {owed[0]:.3f} to {owed[-1]:.3f} s")


def judge_sound(run):
    excuses = Excuses(run)
    for n in run.role("device"):
        for life in run.lives[n]:
            life.begun, blocks = stints_of(run, life, excuses), list(blocks_of(run, life, excuses))
            life.stints = [stint for stint in life.begun if stint.end > stint.begin]
            judge_blocks(run, n, life, life.stints, blocks, excuses)
            judge_frame_rates(run, n, life, blocks, excuses)
            judge_picture_routes(run, n, life, excuses)
            by_route = collections.defaultdict(list)
            for block in blocks:
                by_route[block[0], block[2]].append(block)
            for stint in life.stints:
                judge_stint(run, n, life, stint, by_route[stint.output, stint.stream], excuses)
    return excuses
