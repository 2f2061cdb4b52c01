"""A box that starts again as another node has the usual 10 s to find the time, and no more."""

import pytest
from forgery import Forgery
from product import as_file
from test_check_locks import WITH_CONTROLLER
from test_limits import night


@pytest.mark.parametrize("changes_uid, until, is_owed", [(True, 15, False), (True, 24, True), (False, 15, True)])
def test_a_box_that_loses_its_time_in_mid_show(tmp_path, changes_uid, until, is_owed):
    as_file(WITH_CONTROLLER.replace('"near", ', '"near", "added", '), tmp_path / "edited.toml")
    forged = Forgery(night(tmp_path, WITH_CONTROLLER, 26, '{ at = "1s", do = "apply-show", file = "edited.toml" }'), tmp_path)
    lost = forged.find("amp", "status", 12, until)
    for status in lost:
        status[2:4] = "unlocked", "no-show-time"
    if changes_uid:
        _, kind, version, uid, *rest = forged.find("amp", "runs")[-1]
        forged.add("amp", lost[0][0], kind, version, uid + 1, *rest)
    said = forged.check().stdout
    assert "status" in said and ("amp: had no time to play by" in said) == is_owed, said
