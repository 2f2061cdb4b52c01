"""Which packets the injected faults took, and which only an allowance of lab/checker/README.md covers."""
import collections
import fractions
import itertools
import math

import numpy as np

from .run import AUDIO, CONTROL, MS, NEVER, S, VIDEO

RELEARN, THAW, WAKE = 500 * MS, 50 * MS, 500 * MS


def within(times, spans):
    inside = np.zeros(len(times), bool)
    for begin, end in spans:
        inside |= (times >= begin) & (times <= end)
    return inside


class Excuses:
    def __init__(self, run):
        self.run, self.harms, self.sizes = run, collections.defaultdict(list), {}
        for n, lives in run.lives.items():
            for life in lives:
                for t, port, harm, stream, rtp, position, packets, delay in life.said["harmed"]:
                    k = run.nodes[n]["ports"][port]
                    if harm == "overflowed":
                        continue
                    causes = [(f.begin, f.end) for f in run.link_faults[k]]
                    causes += run.outages(run.links[k]["upper"]["node"]) + run.outages(run.links[k]["lower"]["node"])
                    if not any(begin <= t and t - 5 * S <= self.awake(n, end) for begin, end in causes):
                        run.breaks("evidence", f"{run.links[k]['name']} harms packets at {t / S:.3f} s without a fault")
                    direction = "up" if run.links[k]["lower"]["node"] == n else "down"
                    first = self.packet(stream, rtp, position, t)
                    self.harms[k, direction, stream].append((first, first + packets - 1, harm, delay))

    def awake(self, n, t):
        return max([t] + [f.end for f in self.run.freezes[n] if f.begin <= t + 5 * S and t <= f.end])

    def frame(self, stream):
        """Samples in a picture, which need not be a whole number, or 0 for audio."""
        form = self.run.streams[stream]["format"]
        return fractions.Fraction(48000 * form["rate_denominator"], form["rate_numerator"]) if "width" in form else 0

    def flight(self, stream):
        """From a packet's stamp to its deadline."""
        return self.run.latency + int(self.frame(stream) * MS // 48)

    def stamp_of(self, stream, packet):
        return packet * self.size(stream).numerator // self.size(stream).denominator

    def packet_at(self, stream, stamp):
        return ((stamp + 1) * self.size(stream).denominator - 1) // self.size(stream).numerator

    def next_frame(self, stream, stamp):
        """The stamp of the first picture that begins no sooner."""
        frame = self.frame(stream)
        return math.floor(math.ceil(int(stamp) / frame) * frame)

    def size(self, stream):
        """Samples of show time to a packet."""
        if stream not in self.sizes:
            described = self.run.streams[stream]
            self.sizes[stream] = described["format"].get("samples_per_packet")
            if not self.sizes[stream]:
                life = next(life for life in self.run.lives[described["sender"]] if life.said["captured"])
                packet = next(r[2] for r in life.said["captured"] if r[1] == stream)
                self.sizes[stream] = self.frame(stream) / round(packet * self.frame(stream) / life.first_sample)
        return self.sizes[stream]

    def packet(self, stream, rtp, position, t):
        rate = 90 if self.frame(stream) else 48
        near = (self.run.show["start"] + t) * rate // MS
        whole = near + (rtp - near + 2**31) % 2**32 - 2**31
        if frame := self.frame(stream):
            return int(round(whole * 48 / (rate * frame)) * frame / self.size(stream)) + position
        return whole // self.size(stream) + position

    def unjoined(self, hops, switches, asked):
        """When a path may not yet have learnt a stream: after a power-up, or while a fault hinders a new join."""
        run = self.run
        hindrances = [(f.begin, f.end) for k, _ in hops for f in run.link_faults[k] if f.touches(CONTROL)]
        hindrances += [span for n in switches for span in run.outages(n)]
        ends = {run.links[k]["lower"]["node"] for k, _ in hops}
        needs = [(life.on, True) for n in switches | ends for life in run.lives[n]] + [(asked, False)]
        for begin, always in needs:
            clear = begin
            for start, end in sorted(hindrances):
                if start <= clear + RELEARN and end > clear - (0 if always else RELEARN):
                    clear, always = max(clear, end), True
            if always:
                yield begin - run.latency - RELEARN * (begin == asked), clear + RELEARN + run.order_lag

    def unrecorded(self, k, direction, traffic):
        """When a fault lay on a link, and the record of what it took died with the sender's machine."""
        lives = self.run.lives[self.run.links[k]["lower" if direction == "up" else "upper"]["node"]]
        return [(max(f.begin, life.seen), min(f.end, life.off)) for life in lives for f in self.run.link_faults[k]
                if f.touches(traffic) and f.direction in ("-", direction)
                and max(f.begin, life.seen) < min(f.end, life.off)]

    def unplugged(self, k):
        """When a cable had no carrier. A flap begins by going down."""
        for f in (f for f in self.run.link_faults[k] if f.unplugs()):
            down, up = f.settings[:2] if f.kind == "flap" else (NEVER, 0)
            yield from ((t, min(t + down, f.end)) for t in range(f.begin, min(f.end, self.run.duration), down + up))

    def flooded(self, k, direction, traffic):
        """When floods, in this class or a higher one, together filled a link."""
        floods = [f for f in self.run.link_faults[k]
                  if f.kind == "flood" and f.traffic <= traffic and f.direction in ("-", direction)]
        for begin, end in itertools.pairwise(sorted(t for f in floods for t in (f.begin, f.end))):
            if sum(float(f.settings[0]) for f in floods if f.begin <= begin < f.end) >= 1:
                yield begin, end

    def on_leg(self, stream, receiver, leg, packets, times, asked):
        run, traffic = self.run, VIDEO if self.frame(stream) else AUDIO
        hops, switches = run.path(run.streams[stream]["sender"], receiver, leg)
        flight = self.flight(stream)
        taken, delay = np.zeros(len(packets), bool), np.zeros(len(packets))
        dark = [span for n in switches for span in run.outages(n)]
        for k, direction in hops:
            dark += [(f.begin, f.end) for f in run.link_faults[k] if f.kind == "partition" and f.direction == direction]
            dark += [*self.unplugged(k), *self.flooded(k, direction, traffic)]
            dark += self.unrecorded(k, direction, traffic)
            for first, last, harm, by in self.harms[k, direction, stream]:
                hit = slice(*np.searchsorted(packets, [first, last + 1]))
                if harm == "delayed":
                    delay[hit] += by
                else:
                    taken[hit] = True
        taken |= (delay > 2 * MS) | within(times, [(begin - flight, end) for begin, end in dark])
        allowed = [(end, end + run.order_lag) for _, end in dark] + list(self.unjoined(hops, switches, asked))
        allowed += [(f.end, f.end + THAW + run.order_lag) for n in switches for f in run.freezes[n]]
        return taken, taken | within(times, allowed)

    def judge(self, stream, receiver, packets, times, asked):
        """For sorted packets that did not play: (a fault took it, a fault or an allowance did)."""
        run, sender = self.run, self.run.streams[stream]["sender"]
        red, blue = (self.on_leg(stream, receiver, leg, packets, times, asked) for leg in (0, 1))
        dark = [(begin - self.flight(stream), end) for n in (sender, receiver) for begin, end in run.outages(n)]
        allowed = [(begin - run.order_lag, begin) for begin, _ in dark]
        allowed += [(f.end, f.end + THAW + run.order_lag) for n in (sender, receiver) for f in run.freezes[n]]
        for life in run.lives[sender]:
            captured = (life.when(self.stamp_of(stream, r[2])) for r in life.said["captured"] if r[1] == stream)
            allowed.append((life.on, min(life.timed + WAKE + run.order_lag, next(captured, NEVER))))
        taken = (red[0] & blue[0]) | within(times, dark)
        return taken, taken | (red[1] & blue[1]) | within(times, allowed)
