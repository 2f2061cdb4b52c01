"""Two nights with a delay both ways on which a promise is still broken."""

import pytest
from product import REPOSITORY, rehearse


def verdicts(folder, show, night):
    return rehearse(folder, REPOSITORY / "shows" / show, night, "--sim", "--latency-ms", "4").report["promises"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-K20-even-ramp-on-a-long-chain.md")
def test_a_long_chain_locks_after_a_slow_ramp_on_every_link(tmp_path):
    night = """duration = "30s"
    event = [{ at = "8s", do = "delay", link = "*", traffic = "timing", by = "2ms", ramp = "10s" }]"""
    assert verdicts(tmp_path, "towers.toml", night)["status"] == "held"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-T10-delay-changes-direction.md")
def test_a_delay_that_passes_to_one_direction_as_slowly_as_wander_gives_no_false_lock(tmp_path):
    night = """duration = "150s"
    event = [
      { at = "5s", for = "5s", do = "delay", link = "field-*.up", by = "3us" },
      { at = "10s", do = "delay", link = "field-*.up", direction = "down", from = "3us", by = "0us", ramp = "300s" },
      { at = "10s", do = "delay", link = "field-*.up", direction = "up", from = "3us", by = "6us", ramp = "300s" },
    ]"""
    assert verdicts(tmp_path, "club.toml", night)["time"] == "held"
