"""The promise check's allowances, each beside the nearest breach that it must still find."""
import json
import types
from collections import Counter

import numpy as np
import pytest
from outside.run import S
from promises.answers import Answers
from promises.stores import judge_half_a_save
from promises.timing import admit_handovers

DUE = 10


@pytest.mark.parametrize("asked, answered, is_disturbed, is_breach", [
    (9.9, 10.1, False, False),
    (8, 12, True, False),
    (8, 12, False, True),
    (8, 9, True, True),
], ids=["at the last moment", "held up by a fault", "in good time", "before the change was due"])
def test_a_withdrawal_is_superseded_only_if_it_could_not_reach_a_receiver_in_time(asked, answered, is_disturbed, is_breach):
    withdrawal = {"id": "r2", "kind": "withdraw", "withdraws": "r1", "asked": asked, "answered": answered, "last": {},
                  "replies": [{"got": asked + 0.2}]}
    breaches, answers = [], Answers.__new__(Answers)
    answers.registers = types.SimpleNamespace(by_id={"r1": {"at_sample": 48_000 * DUE}}, writes={})
    answers.truth = types.SimpleNamespace(due=lambda _, sample: sample / 48_000, disturbed=lambda *_: is_disturbed, applies=[],
                                          requests=[withdrawal], breaks=lambda promise, _: breaches.append(promise))
    answers.judge_supersession(withdrawal)
    assert breaches == ["D27"] * is_breach


@pytest.mark.parametrize("outcome, superseded_at, patched, saved_at, is_breach", [
    ("acknowledged", None, "amp-2", 3, False),
    ("superseded", "amp-2", "amp-2", 2, False),
    ("superseded", "amp-2", "amp-3", 2, True),
    ("superseded", "amp-1", "amp-1", 2, True),
    ("superseded", "amp-2", "amp-2", 1, True),
    ("acknowledged", "amp-2", "amp-2", 2, True),
    ("acknowledged", None, "amp-2", 2, True),
])
def test_a_retried_save_may_leave_out_only_a_rack_that_missed_it_and_was_patched(outcome, superseded_at, patched, saved_at, is_breach):
    saving, held = {"outcome": outcome, "receivers": [{"receiver": superseded_at, "outcome": "superseded"}]}, []
    scenes = [{"name": "away", "receivers": 2}, {"name": "all", "receivers": saved_at}]
    judge_half_a_save(lambda _, holds, what: held.append(holds), saving, {patched}, scenes)
    assert all(held) != is_breach


@pytest.mark.parametrize("output, store_lost_at, is_breach", [(1, 5, False), (2, 5, True), (1, 2, True), (1, 30, True)],
                         ids=["a lost edit", "another output's", "the store had it", "no lost store"])
def test_an_apply_is_superseded_by_an_earlier_edit_only_if_its_store_had_lost_that(output, store_lost_at, is_breach):
    recall = {"id": "r1", "kind": "recall", "asked": 3, "answered": 3.1, "outcome": "acknowledged"}
    apply = {"id": "r2", "kind": "apply", "asked": 8, "answered": 9, "outcome": "superseded", "last": {}}
    writes = {("amp-1", 1, "source"): [types.SimpleNamespace(request=apply)]}
    writes.setdefault(("amp-1", output, "source"), []).append(types.SimpleNamespace(request=recall))
    breaches, answers = [], Answers.__new__(Answers)
    answers.registers = types.SimpleNamespace(by_id={}, writes=writes)
    answers.truth = types.SimpleNamespace(store_lost=lambda begin, end: begin <= store_lost_at <= end, applies=[apply],
                                          requests=[recall, apply], breaks=lambda promise, _: breaches.append(promise))
    answers.judge_supersession(apply)
    assert breaches == ["D27"] * is_breach


@pytest.mark.parametrize("order, is_one_off, unlocked_at, is_breach", [
    ("take-over", True, 5.1, False),
    ("take-over", False, 5.1, True),
    ("take-over", True, 7.1, True),
    ("set-clock", True, 5.1, True),
])
def test_a_lock_may_be_lost_at_a_handover_only_while_a_device_is_off(order, is_one_off, unlocked_at, is_breach):
    running, wrong, found, limits = np.ones((2, 10_000), bool), np.zeros(10_000, bool), [], []
    running[1], wrong[int(unlocked_at * 1000)] = not is_one_off, True
    clocks = types.SimpleNamespace(running=running, devices=[0, 1], forbid=lambda _, when, what: found.append(when.any()))
    run = types.SimpleNamespace(lives={0: [types.SimpleNamespace(said={"obeyed": [(5 * S, order)]})]})
    admit_handovers(types.SimpleNamespace(clocks=clocks, run=run, length=10_000, breaks=lambda *words: limits.append(words[-1])))
    clocks.forbid("status", wrong, "amp-1 has a sound path and no lock")
    assert (found, limits) == ([is_breach], ["L17"] * (not is_breach))


@pytest.mark.parametrize("packets, is_breach", [(5, False), (6, True)])
def test_a_joined_gap_may_not_count_more_packets_than_were_missed(tmp_path, packets, is_breach):
    entry = {"kind": "gap", "device": "amp-1", "output": 1, "first_packet": 10, "last_packet": 22, "packets": packets, "cause": "lost"}
    (tmp_path / "log.jsonl").write_text(json.dumps(entry))
    life = types.SimpleNamespace(said={"renumbered": [], "gap": [(S, 0, 0, 10, 2, "lost"), (S, 0, 0, 20, 3, "lost")]})
    breaches, answers = [], Answers.__new__(Answers)
    answers.truth = types.SimpleNamespace(folder=tmp_path, end=10, figures=Counter(), lives=lambda name: [life] * (name == "amp-1"),
                                          breaks=lambda promise, _: breaches.append(promise))
    answers.judge_show_log()
    assert breaches == ["D59"] * is_breach
