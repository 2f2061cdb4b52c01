"""How `corvane check` judges an edit that comes close to the time of an armed change."""

from forgery import SECOND, Forgery
from product import rehearse

SHOW = """
name = "Split"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "amp", kind = "amplifier", switch = "core" }, { name = "box", kind = "stage-box", switch = "core" }]
stream = [{ name = ["a", "b", "c"], from = "box", channels = 4 }]
route = [{ stream = "a", to = "amp" }]
"""
NIGHT = """
duration = "7s"
event = [
  { at = "3s", do = "swap-route", node = "amp", output = 1, stream = "b", first_channel = 1, in = "2s" },
  { at = "4.7s", do = "add-route", node = "amp", output = 2, stream = "c", channels = 2, first_channel = 1 },
]
"""


def test_an_armed_swap_may_meet_a_route_that_was_split_just_before_it_but_not_after(tmp_path):
    run = rehearse(tmp_path, SHOW, NIGHT, "--sim")
    assert run.code == 0, run.stdout

    # Had the swap been due well before the split, it would have taken output 4 too.
    evidence = Forgery(run, tmp_path)
    swap = evidence.find("control", "request")[0]
    swap[6] -= SECOND
    for reply in evidence.find("control", "reply"):
        if reply[2] == swap[2]:
            reply[6] -= 48000
    assert "output 4" in evidence.check().stdout
