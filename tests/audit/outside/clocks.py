"""The promises about clocks: time, align, slew, election, status and rejoin, on a grid of true milliseconds."""
import numpy as np

from .run import AUDIO, FIRST_IDENTITY, MS, S, TIMING

STATES = {"unlocked": 1, "holdover": 2, "locked": 3}
UNLOCKED, LOCKED = STATES["unlocked"], STATES["locked"]
PULSE = 125 * MS


def ticks(begin, end):
    return slice(max(0, int(-(-begin // MS))), max(0, int(-(-end // MS))))


def lasted(truth):
    """For how many milliseconds each row has been true without a break."""
    index = np.arange(truth.shape[-1])
    return index - np.maximum.accumulate(np.where(truth, -1, index), axis=-1)


def spread(offset, among):
    widest = np.where(among, offset, -np.inf).max(axis=0) - np.where(among, offset, np.inf).min(axis=0)
    return np.maximum(widest, 0)


class Clocks:
    """What every node's clock read and said at each millisecond, and who was joined to whom."""

    def __init__(self, run):
        self.run, self.devices = run, run.role("device")
        shape = len(run.nodes), run.duration // MS
        self.offset = np.zeros(shape)
        self.state, self.leader = np.zeros(shape, np.int8), np.full(shape, -1, np.int16)
        self.timed, self.read, self.marked, self.unmarked = (np.zeros(shape, bool) for _ in range(4))
        self.running = np.ones(shape, bool)
        for n in range(shape[0]):
            for life in run.lives[n]:
                self.fill(n, life)
            for begin, end in run.outages(n):
                self.running[n, ticks(begin, end)] = False
                self.state[n, ticks(begin, end)] = 0
            for freeze in run.freezes[n]:  # It can say nothing new before its first turn.
                self.state[n, ticks(freeze.end, freeze.end + run.order_lag + MS)] = 0
        self.sound, self.possible = self.parts(lambda f: f.touches(TIMING)), self.parts(lambda f: f.severs(TIMING))

    def fill(self, n, life):
        grid, span = np.arange(self.offset.shape[1]) * MS, ticks(life.timed, life.off)
        self.read[n, ticks(life.timed, life.times[-1])] = True  # A kill in the rig leaves no last reading.
        self.offset[n, span], self.timed[n, span] = life.offset(grid[span]), True
        statuses = life.said["status"]
        for (t, state, _, _, leader, *_), (until, *_) in zip(statuses, statuses[1:] + [[life.off]]):
            self.state[n, ticks(t, until)] = STATES[state]
            self.leader[n, ticks(t, until)] = leader - FIRST_IDENTITY if 0 <= leader - FIRST_IDENTITY < 9999 else -1
        blocks = np.array([(r[6], r[9], r[9] + r[7]) for r in life.said["played"] if r[5] != "late"]).reshape(-1, 3)
        for marked, (begin, end) in zip(blocks[:, 0].tolist(), life.when(blocks[:, 1:]).tolist()):
            (self.marked if marked else self.unmarked)[n, ticks(begin, min(end, life.off))] = True

    def parts(self, parts_them):
        """For each node and millisecond, the lowest node that it is joined to."""
        run = self.run
        ends = [(link["upper"]["node"], link["lower"]["node"]) for link in run.links]
        joins = np.array([self.running[a] & self.running[b] for a, b in ends])
        for k, faults in list(run.link_faults.items()):
            for fault in filter(parts_them, faults):
                joins[k, ticks(fault.begin, fault.end)] = False
        edges = [0, *(np.flatnonzero((joins[:, 1:] != joins[:, :-1]).any(axis=0)) + 1), joins.shape[1]]
        part = np.zeros(self.offset.shape, np.int16)
        for begin, end in zip(edges, edges[1:]):
            label = np.arange(len(run.nodes))
            for k in np.flatnonzero(joins[:, begin]):
                low, high = sorted(label[list(ends[k])])
                label[label == high] = low
            part[:, begin:end] = label[:, None]
        return part

    def calm(self, counts):
        """Milliseconds since a timing fault began or ended at a node that counts, or on its own links."""
        run, quiet = self.run, np.ones(self.offset.shape[1], bool)
        moments = [t for n in range(len(run.nodes)) if counts(n) for span in run.outages(n) for t in span]
        for k, link in enumerate(run.links):
            if counts(link["lower"]["node"]):
                moments += [t for f in run.link_faults[k] if f.touches(TIMING) for t in (f.begin, f.end)]
        for t in moments:
            quiet[ticks(t - MS + 1, t + MS)] = False
        return lasted(quiet)

    def has_source(self, n):
        """When a grandmaster's messages can come to a device, whether or not it is running to take them."""
        run, source = self.run, np.zeros(self.offset.shape[1], bool)
        for k in run.nodes[n]["ports"]:
            switch = self.possible[run.links[k]["upper"]["node"]]
            offered = np.any([self.running[g] & (self.possible[g] == switch) for g in run.role("grandmaster")], axis=0)
            source |= offered & ~self.under([k], lambda f: f.severs(TIMING))
        return source

    def harried(self, n):
        """When timing comes and goes, or comes late, on both of a device's own ways to the core at once.

        A way is no better until the next pulse has come down it."""
        ways = (self.run.climb(n, leg) for leg in (0, 1))
        return np.all([self.under(way, lambda f: f.touches(TIMING) and not f.severs(TIMING), PULSE) for way in ways],
                      axis=0)

    def under(self, links, counts, lingers=0):
        """When a fault that counts lies on any of these links."""
        faulted = np.zeros(self.offset.shape[1], bool)
        for fault in (f for k in links for f in self.run.link_faults[k] if counts(f)):
            faulted[ticks(fault.begin, fault.end + lingers)] = True
        return faulted

    def slewing(self):
        """Milliseconds that the widest error of the last 10 s takes to slew away, at 460 ppm."""
        width = spread(self.offset, self.read & self.running)[::100]
        recent = np.array([width[max(0, i - 100):i + 2].max() for i in range(len(width))])
        return np.repeat(recent / 460, 100)[:self.offset.shape[1]]

    def forbid(self, promise, wrong, what):
        if wrong.any():
            self.run.breaks(promise, f"{what} from {wrong.argmax() / 1000:.3f} s, for {wrong.sum()} ms in all")


def judge_time_and_align(c):
    locked = spread(c.offset[c.devices], (c.read & (c.state == LOCKED))[c.devices])
    c.run.worst("clock_spread_ns", locked.max())
    c.forbid("time", locked > 1000, f"locked clocks are up to {locked.max():.0f} ns apart")
    sounding = spread(c.offset, c.read & c.unmarked)
    c.run.worst("alignment_ns", sounding.max())
    c.forbid("align", sounding > 20_800, f"unmarked outputs are up to {sounding.max():.0f} ns apart")
    settled = c.calm(lambda n: True) > 10_000 + c.slewing()
    for part in np.unique(c.sound[:, settled]):
        when, smears = settled & (c.sound[part] == part), np.zeros(len(settled), bool)
        inside, heard = c.sound[:, when] == part, c.read[:, when] & (c.marked[:, when] | c.unmarked[:, when])
        island = (inside == (c.possible[:, when] == c.possible[part, when])).all(axis=0)
        smears[when] = island & (spread(c.offset[:, when], inside & heard) > 20_800)
        c.forbid("align", smears, "an island smears")


def judge_slew(run):
    for n, lives in run.lives.items():
        for life in lives:
            firsts = [r[0] for r in life.said["status"] if r[1] == "locked"] + [r[0] for r in life.said["started"]]
            knots = life.times[life.times > min(firsts, default=run.duration) + MS]
            for other in (knots - MS, knots + MS) if len(knots) else ():
                step = np.abs(life.offset(other) - life.offset(knots))
                run.worst("largest_step_ns", step.max())
                if step.max() > 1000:
                    run.breaks("slew", f"{run.name(n)} moves {step.max():.0f} ns at {knots[step.argmax()] / S:.3f} s")


def judge_election(c):
    run, masters = c.run, c.run.role("grandmaster")
    calm = c.calm(lambda n: run.nodes[n]["role"] in ("switch", "grandmaster"))
    leads = {g: c.running[g] & c.timed[g] & (c.leader[g] == g) for g in masters}
    due = calm > 10_000 + c.slewing()
    for g in masters:
        for t in np.flatnonzero(leads[g][:-1] & ~c.running[g, 1:]) + 1:
            since = np.arange(len(calm)) - t
            due |= (since >= 2000) & (calm >= since - 2)
            run.figures["grandmaster_failures"] += 1
    for g in masters:
        candidate = due & c.running[g] & c.timed[g]
        near = sum((leads[h] & (c.sound[h] == c.sound[g])).astype(int) for h in masters)
        far = sum((leads[h] & (c.possible[h] == c.possible[g])).astype(int) for h in masters)
        c.forbid("election", candidate & (near > 1), f"{run.name(g)}'s part has several leaders")
        c.forbid("election", candidate & (far < 1), f"{run.name(g)}'s part has no leader")
        for n in c.devices:
            joined = lasted(c.sound[n] == c.sound[g]) > 2000
            stray = due & leads[g] & (far == 1) & joined & c.timed[n] & (c.state[n] > 0) & (c.leader[n] != g)
            c.forbid("election", stray, f"{run.name(n)} does not follow {run.name(g)}")


def judge_status(c):
    run, masters, slewing = c.run, c.run.role("grandmaster"), c.slewing()
    voters = [n for n, node in enumerate(run.nodes) if node["voter"]]
    calm = c.calm(lambda n: run.nodes[n]["role"] in ("switch", "grandmaster"))
    followed = {g: c.running[g] & (2 * (c.sound[voters] == c.sound[g]).sum(axis=0) > len(voters)) for g in masters}
    for n in c.devices:
        locked = c.state[n] == LOCKED
        c.forbid("status", locked & (lasted(~c.has_source(n)) > 2000), f"{run.name(n)} says locked without a source")
        sound = lasted(np.any([followed[g] & (c.sound[g] == c.sound[n]) for g in masters], axis=0))
        overdue = np.minimum(sound, np.maximum(calm, lasted(~locked))) > 10_000 + slewing
        c.forbid("status", overdue & ~locked, f"{run.name(n)} has a sound path and no lock")


def judge_rejoin(c):
    run = c.run
    calm, locked = c.calm(lambda n: run.nodes[n]["role"] != "device"), c.state == LOCKED
    returned = np.zeros(len(calm), bool)
    for n in c.devices:
        legs = np.zeros((2, len(calm)), bool)
        for leg, k in enumerate(run.nodes[n]["ports"]):
            legs[leg] = ~c.running[run.links[k]["upper"]["node"]]
            for fault in run.link_faults[k]:
                if fault.severs(TIMING, "down") and fault.severs(AUDIO, "down"):
                    legs[leg, ticks(fault.begin, fault.end)] = True
        cut = legs.all(axis=0) & c.running[n]
        c.forbid("rejoin", (lasted(cut) > 2000) & (c.state[n] > UNLOCKED), f"{run.name(n)} is cut off and not unlocked")
        for t in np.flatnonzero(cut[:-1] & ~cut[1:]):
            returned[t:t + 10_000] = True
            run.figures["rejoins"] += 1
    # A value that most of them share is also their median.
    largest = np.partition(c.sound[c.devices], len(c.devices) // 2, axis=0)[len(c.devices) // 2]
    has_most = 2 * (c.sound[c.devices] == largest).sum(axis=0) > len(c.devices)
    for n in c.devices:
        most = has_most & (c.sound[n] == largest)
        led = np.any([(c.leader[g] == g) & (c.sound[g] == c.sound[n]) for g in run.role("grandmaster")], axis=0)
        lost = np.roll(locked[n], 1) & ~locked[n] & (c.state[n] > 0) & ~c.harried(n)
        c.forbid("rejoin", lost & returned & (calm > 2000) & (lasted(most & led) > 2000),
                 f"{run.name(n)} loses its lock")


def judge_clocks(run):
    clocks = Clocks(run)
    for judge in (judge_time_and_align, judge_election, judge_status, judge_rejoin):
        judge(clocks)
    judge_slew(run)
    return clocks
