"""The checker lets a level rise late only behind a source that this very output has just lost."""

import pytest
from test_output_sound import at
from test_tails import SHOW, TOO_LATE, assert_moved_unmute_is_caught, night, patch


@pytest.mark.parametrize("events", [
    pytest.param([], id="no change"),
    pytest.param([at(6, "remove-route", output=1), patch(7.5)], id="a tail that has ended"),
    pytest.param([at(8, "remove-route", output=2, channels=1)], id="another output's tail"),
])
def test_an_unmute_may_not_wait_for(tmp_path, events):
    run, _ = night(tmp_path, at(4, "set-outputs", muted=True), patch(5), *events, at(8.1, "set-outputs", output=1, channels=1, muted=False))
    assert_moved_unmute_is_caught(run, tmp_path, 0.1, TOO_LATE)


@pytest.mark.parametrize("old, new, later", [
    pytest.param('"dead", from = "side"', '"dead", from = "desk"', 0.1, id="another stream's move"),
    pytest.param('"mix", from = "desk"', '"mix", from = "side"', 0.3, id="its own move, once the old sender has played out"),
])
def test_nor_may_it_wait_for(tmp_path, old, new, later):
    (tmp_path / "moved.toml").write_text(SHOW.replace(old, new))
    move = '{ at = "8s", do = "apply-show", file = "moved.toml" }'
    run, _ = night(tmp_path, at(4, "set-outputs", muted=True), patch(5), move, at(8.1, "set-outputs", output=1, channels=1, muted=False))
    assert_moved_unmute_is_caught(run, tmp_path, later, TOO_LATE)
