"""Judges the clocks by their true offsets. The rules for elections, status and rejoining are the black-box audit's."""
import itertools

import numpy as np
from outside.clocks import LOCKED, judge_election, judge_rejoin, judge_status, spread
from outside.run import MS, S

from .truth import recently, span

PROMISES = {"election": "B9", "rejoin": "B13", "evidence": "D76"}


def judge_locks(truth):
    clocks = truth.clocks
    locked = clocks.read & (clocks.state == LOCKED)
    apart = spread(clocks.offset[clocks.devices], locked[clocks.devices])
    truth.figures["clock_spread_ns"] = int(apart.max())
    if (apart > 1000).any():
        truth.breaks("B7", f"locked clocks are {apart.max():.0f} ns apart at {apart.argmax() / 1000}")
    for one, other in itertools.combinations(clocks.devices, 2):
        parted = clocks.possible[one] != clocks.possible[other]
        both = locked[one] & locked[other] & parted & np.roll(parted, 2000) & np.roll(parted, 1000)
        if both.any():
            return truth.breaks("D11", f"{truth.run.name(one)} and {truth.run.name(other)} are locked in two islands "
                                       f"at {both.argmax() / 1000}")
    return None


def judge_bounds(truth):
    """A device's bound is set against the locked devices' clocks, which are themselves within 500 ns of show time."""
    clocks = truth.clocks
    for n in clocks.devices:
        for t, state, _, bound, *_ in (said for life in truth.run.lives[n] for said in life.said["status"]):
            ms = truth.at(t / S + 0.001)
            others = [m for m in clocks.devices if m != n and clocks.read[m, ms] and clocks.state[m, ms] == LOCKED]
            if state != "unlocked" and others and clocks.read[n, ms]:
                truth.figures["bounds_checked"] += 1
                error = np.abs(clocks.offset[others, ms] - clocks.offset[n, ms]).max()
                if error > bound + 500 + 500 * (state != "locked"):
                    truth.breaks("D12", f"{truth.run.name(n)} is {error:.0f} ns out at {t / S:.3f}, and claims {bound}")


def judge_slew(truth):
    for n in truth.clocks.devices:
        for life in truth.run.lives[n]:
            locks = [said[0] for said in life.said["status"] if said[1] == "locked"]
            knots = life.times[life.times > min(locks, default=life.off) + MS]
            steps = np.maximum(*(np.abs(life.offset(knots + side) - life.offset(knots)) for side in (-MS, MS)))
            for t in knots[steps > 1000][:1]:
                ordered = any(order == "set-clock" and abs(when - t) < S for when, order in life.said["obeyed"])
                truth.breaks("B10", f"{truth.run.name(n)}'s clock steps at {t / S:.3f}", "L14" if ordered else None)


def excuse_handovers(truth):
    """The black-box audit gives no orders. After one to take over, the clocks have 2 s to name the new leader."""
    ordered, forbid = np.zeros(truth.length, bool), truth.clocks.forbid
    for life in (life for lives in truth.run.lives.values() for life in lives):
        for t, order in life.said["obeyed"]:
            ordered[span(t / S, t / S + 2)] |= order == "take-over"
    judged = np.arange(truth.length) < truth.end * 1000
    truth.clocks.forbid = lambda promise, wrong, what: forbid(
        promise, wrong & judged & ~(ordered & (promise == "election")), what)


def behind_a_faulty_path(truth, n):
    """When the leader that a device names is joined to it only by a faulty path, and for 10 s afterwards."""
    clocks, masters = truth.clocks, truth.run.role("grandmaster")
    return recently(np.any([(clocks.leader[n] == g) & (clocks.sound[g] != clocks.sound[n])
                            & (clocks.possible[g] == clocks.possible[n]) for g in masters], axis=0), 10)


def in_a_handover_with_a_device_off(truth):
    """For 2 s after such an order to take over. The absent device cannot pledge that it has left the old leader."""
    during = np.zeros(truth.length, bool)
    for life in (life for lives in truth.run.lives.values() for life in lives):
        for t, order in life.said["obeyed"]:
            if order == "take-over" and not truth.clocks.running[truth.clocks.devices, span(t / S - 1, t / S + 1)].all():
                during[span(t / S, t / S + 2)] = True
    return during


def admit_handovers(truth):
    forbid, during = truth.clocks.forbid, in_a_handover_with_a_device_off(truth)

    def forbid_or_admit(promise, wrong, what):
        if what.endswith(("has a sound path and no lock", "loses its lock")) and (wrong & during).any():
            truth.breaks("D14", f"{what} from {(wrong & during).argmax() / 1000}, at a handover while a device is off", "L17")
            wrong = wrong & ~during
        forbid(promise, wrong, what)

    truth.clocks.forbid = forbid_or_admit


def admit_faulty_paths(truth):
    """lab/checker/README.md asks for no lock there, even if a backup and most voters are on the device's own side."""
    forbid = truth.clocks.forbid

    def forbid_or_admit(promise, wrong, what):
        if what.endswith("has a sound path and no lock") and wrong.any():
            admitted = wrong & behind_a_faulty_path(truth, truth.run.place[what.split()[0]])
            if admitted.any():
                truth.breaks("D14", f"{what} from {admitted.argmax() / 1000}, as its leader is beyond a faulty one", "L17")
            wrong = wrong & ~admitted
        forbid(promise, wrong, what)

    truth.clocks.forbid = forbid_or_admit


def judge_timing(truth):
    excuse_handovers(truth)
    admit_handovers(truth)
    admit_faulty_paths(truth)
    for judge in (judge_locks, judge_bounds, judge_slew):
        judge(truth)
    for judge in (judge_election,) if truth.native else (judge_election, judge_status, judge_rejoin):
        judge(truth.clocks)
    for name, found in truth.run.violations.items():
        for what in found:
            truth.breaks(PROMISES.get(name, "B11" if "without a source" in what else "D14"), what)
