"""The promises ack and keep. Each output is a register: requests write it, and the converter reads it all the time."""
import collections
import dataclasses

import numpy as np

from .clocks import lasted, ticks
from .history import SILENCE, effects, recorded_last_words
from .manners import judge_last_words, judge_swaps
from .run import AUDIO, CONTROL, MS, NEVER, S

TO_BEGIN, TO_MEET, TO_FAIL_OVER, TO_LEAVE = 1500 * MS, 1000, 5000, 250 * MS


@dataclasses.dataclass
class Write:
    value: object
    may: float
    must: float
    sure: bool = False  # it was acknowledged
    fills_silence: bool = True
    order: int = 0  # 0 unless the log was whole throughout
    until: float = NEVER  # when an acknowledged successor ends it


class Patch:
    def __init__(self, run, clocks, excuses, requests, store_outages=(), store_losses=()):
        self.run, self.clocks, self.excuses, self.requests = run, clocks, excuses, requests
        self.controllers = run.role("controller")
        self.outages = [span for n in self.controllers for span in run.outages(n)] + list(store_outages)
        self.store_outages, self.store_losses = list(store_outages), list(store_losses)
        if len(self.controllers) == 1:
            self.store_losses += [life.on for life in run.lives[self.controllers[0]] if life.disk != "kept"]
        self.touch = {n: self.in_touch(n) for n in clocks.devices}
        self.lost = {n: list(self.both_copies_lost(n)) for n in clocks.devices}
        self.writes = collections.defaultdict(lambda: [Write(SILENCE, -NEVER, -NEVER)])
        keys = ("receiver", "output", "channels", "stream", "first_channel", "delay_samples")
        for key, value, _ in effects(("add", *(route[k] for k in keys)) for route in run.show["routes"]):
            self.writes[key] = [Write(value, -NEVER, -NEVER)]
        self.scenes = {r.scene: r for r in requests if r.deed == "save-routes" and r.outcome != "refused"}
        for request in requests:
            self.enter(request)
        for (n, _, _), writes in self.writes.items():
            self.succeed(n, writes)

    def in_touch(self, n):
        """When a device has had a faultless path to every running controller for long enough to reconcile."""
        run, running = self.run, self.clocks.running
        good = np.ones(running.shape[1], bool)
        for c in self.controllers:
            reach = ~running[c]
            for leg in (0, 1):
                hops, switches = run.path(c, n, leg)
                clear = running[[c, n, *switches]].all(axis=0)
                for f in (f for k, _ in hops for f in run.link_faults[k] if f.touches(CONTROL)):
                    clear[ticks(f.begin, f.end)] = False
                reach = reach | clear
            good &= reach
        good &= running[self.controllers].any(axis=0)
        for begin, end in self.outages if len(self.controllers) > 1 else ():
            good[ticks(begin, begin + TO_FAIL_OVER * MS)] = False
        for begin, end in self.store_outages:
            good[ticks(begin, end + TO_FAIL_OVER * MS)] = False
        return lasted(good) > TO_MEET

    def caught_up(self, n, t):
        later = np.flatnonzero(self.touch[n][int(t // MS) + TO_MEET:])
        return t + (later[0] + TO_MEET) * MS if len(later) else NEVER

    def both_copies_lost(self, n):
        for own in (life.on for life in self.run.lives[n] if life.disk != "kept"):
            for store in self.store_losses:
                if max(own, store) < self.caught_up(n, min(own, store)):
                    self.run.figures["tables_with_no_copy"] += 1
                    yield min(own, store), self.caught_up(n, max(own, store))

    def edits_of(self, request):
        if request.deed != "recall":
            return list(effects(request.edits)) if request.deed == "patch" else []
        if not (scene := self.scenes.get(request.scene)):
            return []
        routes = {key: value for key, value, _ in effects(scene.edits)}
        receivers = set(scene.includes) | {key[0] for key in routes}
        silence = {(n, output, "source"): SILENCE for n in receivers for output in range(64)}
        return [(key, value, True) for key, value in {**silence, **routes}.items()]

    def enter(self, request):
        run = self.run
        steady = not any(begin <= request.answered and request.asked <= end for begin, end in self.outages)
        for key, value, fills_silence in self.edits_of(request):
            n = key[0]
            forgotten = any(request.asked < end and begin < request.answered for begin, end in self.lost[n])
            if request.outcome == "refused" and not forgotten:  # With no copy left, a retry is a new request.
                continue
            write = Write(value, request.asked - run.latency, request.answered, request.promised(), fills_silence)
            if request.deed == "recall" and n not in request.late:
                write.sure &= not self.lost[n] and self.scenes[request.scene].promised()
            if steady and write.sure:
                write.order = request.order
                life = next((each for each in run.lives[n] if each.on < request.asked and request.answered < each.off),
                            None)
                if request.stamp and life and request.late.get(n) is False:
                    write.may = write.must = life.when(request.stamp)
            self.writes[key].append(write)

    def ended(self, old, successors):
        until = NEVER
        for new in successors:
            ordered = 0 < old.order < new.order and not any(new.may < t < old.must for t in self.store_losses)
            after = old.must < new.may + (self.run.latency if new.may != new.must else 0) or ordered
            if new is not old and new.sure and after and (new.fills_silence or old.value != SILENCE):
                until = min(until, new.must)
        return until

    def succeed(self, n, writes):
        """Each write lasts until its successor. But from the loss of both copies, any earlier one may return."""
        returns = []
        for old in writes:
            old.until = self.ended(old, writes)
            for begin, end in self.lost[n]:
                if old.may < end:
                    until = self.ended(old, [new for new in writes if new.may >= end])
                    returns.append(dataclasses.replace(old, may=max(old.may, begin - self.run.latency), until=until))
        writes += returns

    def allows(self, key, value, begin, end):
        """The first moment of a span at which an output may not hold a value, or None."""
        for write in sorted((w for w in self.writes[key] if w.value == value), key=lambda w: w.may):
            if write.may <= begin + 1000 and write.until > begin:
                begin = write.until
        return begin if begin + 1000 < end else None

    def stale(self, n, life):
        """Until when a device on an old disk may play what it finds there."""
        if life.disk == "kept" and not any(each.disk != "kept" and life.on < self.caught_up(n, each.on)
                                           for each in self.run.lives[n]):
            return life.on
        confirmed = next((r[0] for r in life.said["table"] if r[2] == 1), NEVER)
        return min(confirmed, self.caught_up(n, life.on)) + TO_LEAVE + 2 * self.run.latency

    def waits(self, n, life, output, stints):
        """When a route waited for a longer delay to run out. Only a delay on this very output is a reason to."""
        for new in (s for s in life.begun if 0 <= output - s.output < s.channels):
            olds = [old for old in life.stints if old.end < new.begin and old.end + old.delay == new.begin + new.delay
                    and old.output < new.output + new.channels and new.output < old.output + old.channels]
            for old in olds:
                span = life.when(old.end), life.when(new.begin)
                sounding = any(s.begin + s.delay < new.begin + new.delay <= s.end + s.delay for s in stints)
                if not sounding and new.end > new.begin and self.allows((n, output, "source"), SILENCE, *span):
                    self.run.breaks("held-back", f"{self.run.name(n)}:{output + 1} is silent from {span[0] / S:.4f} to "
                                                 f"{span[1] / S:.4f} s, for the sake of another output's delay")
                yield span

    def silences(self, n, life, output, stints):
        """When an output had no route, less its start-up and the wait for a longer delay to run out."""
        run, begun = self.run, life.timed + TO_BEGIN + self.run.order_lag
        for freeze in sorted(run.freezes[n], key=lambda f: f.begin):
            if life.on < freeze.end and freeze.begin < begun:
                begun += freeze.end - freeze.begin
        busy = [(life.when(s.follows.end if s.follows else s.begin), life.when(s.end)) for s in stints]
        busy += list(self.waits(n, life, output, stints))
        begun, last = min([begun] + [begin for begin, _ in busy]), life.seen - run.order_lag - run.latency
        for begin, end in sorted(busy) + [(last, last)]:
            yield begun, min(begin, last)
            begun = max(begun, end)

    def judge_silence(self, n, output, begin, end):
        """Silence where a route should be. If faults took that route's packets, it is still a gap to report."""
        times = np.arange(begin, end, MS)
        lawful, taken = np.zeros((2, len(times)), bool)
        life = next(each for each in self.run.lives[n] if each.on <= begin <= each.off)
        for write in self.writes[n, output, "source"]:
            live = (write.may <= times) & (times < write.until)
            if write.value == SILENCE:
                lawful |= live
            elif live.any():
                packets = self.excuses.packet_at(write.value[0], life.stamp(times[live] + MS / 2))
                taken[live] |= self.excuses.judge(write.value[0], n, packets, times[live], begin)[1]
        owed = times[~(lawful | taken)]
        if len(owed):
            return owed[0]
        where = f"{self.run.name(n)}:{output + 1}"
        self.run.breaks("unreported",
                        f"{where} is silent from {begin / S:.4f} to {end / S:.4f} s, with no gap reported")

    def judge_output(self, n, life, output, stale):
        run, found = self.run, []
        stints = [s for s in life.stints if 0 <= output - s.output < s.channels]
        for s in stints:
            if s.last_withheld > stale:  # A keeper may silence only an old disk, and only until a controller is in touch.
                run.breaks("play", f"{run.name(n)}:{output + 1} is silent for want of a table at {s.last_withheld / S:.4f} s")
            begin, end = life.when(s.begin), min(life.when(s.stopped or s.end), life.seen - run.order_lag)
            for field, value in (("source", (s.stream, s.first_channel + output - s.output)), ("delay", s.delay)):
                known = any(w.value == value for w in self.writes[n, output, field])
                wrong = self.allows((n, output, field), value, max(begin, stale) if known else begin, end)
                found.append((f"{field} {value}", wrong, end))
        for begin, end in self.silences(n, life, output, stints):
            wrong = self.allows((n, output, "source"), SILENCE, max(begin, stale), end)
            found.append((SILENCE, wrong and self.judge_silence(n, output, wrong, end), end))
        for what, wrong, end in found:
            if wrong is not None:
                promise = "ack" if life is run.lives[n][0] and not self.restarted(wrong) else "keep"
                run.breaks(promise, f"{run.name(n)}:{output + 1} has {what} from {wrong / S:.4f} to {end / S:.4f} s")

    def judge_outputs(self):
        for n in self.clocks.devices:
            outputs = {key[1] for key, writes in self.writes.items() if key[0] == n
                       and any(w.value != SILENCE for w in writes)}
            for life in self.run.lives[n]:
                for output in outputs | {s.output + i for s in life.stints for i in range(s.channels)}:
                    self.judge_output(n, life, output, self.stale(n, life))

    def restarted(self, t):
        return any(life.on < t for c in self.controllers for life in self.run.lives[c][1:])

    def both_legs(self, request, receiver, source):
        """Whether at some instant of the wait both networks could carry a stream, or a removal's report."""
        run, running = self.run, self.clocks.running
        wait = ticks(request.asked - 2 * MS - run.order_lag, request.answered + MS)
        legs = []
        for leg in (0, 1):
            if source == SILENCE:
                cable = run.nodes[receiver]["ports"][leg]
                hops, nodes, traffic = [(cable, "up")], {run.links[cable]["upper"]["node"]}, CONTROL
            else:
                sender = run.streams[source[0]]["sender"]
                (hops, nodes), traffic = run.path(sender, receiver, leg), AUDIO
                nodes = nodes | {sender}
            clear = running[list(nodes)].all(axis=0)
            for f in (f for k, direction in hops for f in run.link_faults[k] if f.severs(traffic, direction)):
                clear[ticks(f.begin + 2 * MS, f.end)] = False
            legs.append(clear[wait])
        return (np.all if request.outcome == "acknowledged" else np.any)(legs, axis=0).any()

    def judge_replies(self):
        run = self.run
        for request in self.requests:
            run.figures[f"requests_{request.outcome}"] += 1
            scene = self.scenes.get(request.scene)
            if request.outcome == "pending":
                run.breaks("ack",
                           f"{request.name}, asked at {request.asked / S:.3f} s, never completes in a healed plant")
            elif request.deed == "recall" and request.outcome == "refused" and scene and scene.promised():
                if scene.answered < request.asked and not any(self.lost.values()):
                    run.breaks("keep", f"{request.name}, at {request.asked / S:.3f} s, cannot recall a saved scene")
            elif request.promised():
                sources = {(key[0], value) for key, value, _ in self.edits_of(request) if key[2] == "source"}
                for n, source in sources:
                    judged = n in request.late and (request.deed == "patch" or source != SILENCE)
                    if judged and not self.both_legs(request, n, source):
                        run.breaks("ack", f"{request.name} is {request.outcome} at {request.answered / S:.3f} s "
                                          f"though {source} had no path to {run.name(n)}")


def judge_patch(run, clocks, excuses, requests, **store):
    patch = Patch(run, clocks, excuses, requests, **store)
    patch.judge_outputs()
    patch.judge_replies()
    judge_swaps(run, patch)
    judge_last_words(run, patch, recorded_last_words(run))
    return patch
