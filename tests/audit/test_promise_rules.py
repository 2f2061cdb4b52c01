"""The promise check's allowances, each beside the nearest breach that it must still find."""
import types

import pytest
from promises.answers import Answers
from promises.stores import judge_half_a_save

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
