"""The checker holds a retry to what its first try meant, and not to what its words have come to mean."""

import pytest
from forgery import SECOND
from test_check_requests import night
from test_check_restores import crew
from test_check_steps import assert_caught
from test_check_versions import APPLY

SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" }, { name = ["amp", "tower"], kind = "amplifier", switch = "core", outputs = 2 }]
stream = [{ name = "mix", from = "desk", channels = 2 }]
route = [{ stream = "mix", to = ["amp", "tower"] }]
"""


def assert_verdict(forged, complaint):
    if complaint:
        return assert_caught(forged, complaint)
    run = forged.check()
    assert run.code == 0, run.stdout


def with_a_wider_try(tmp_path):
    """A night that mutes the amp at 4 s, and the records of a try of that request that takes in the tower too."""
    events = crew(3, "set-outputs", ', node = "tower", muted = false'), crew(4, "set-outputs", ', node = "amp", muted = true')
    forged = night(tmp_path, *events, show=SHOW)
    tower = forged.find("control", "adjust")[0][2]
    request, mute = forged.find("control", "request")[-1], forged.find("control", "adjust")[-1]
    return forged, tower, request[2], [request[1:], mute[1:], ["adjust", tower, *mute[3:]]]


@pytest.mark.parametrize("complaint", [None, "request 99 was acknowledged, but it had not been muted"], ids=["unlisted", "listed"])
def test_a_retried_mute_is_owed_at_a_rack_that_its_first_try_left_out_only_if_its_outcome_lists_that(tmp_path, complaint):
    forged, tower, request, wider = with_a_wider_try(tmp_path)
    retry = [*wider, ["reply", request, 99, "acknowledged", "-", "-"]]
    for record in retry + [["settled", tower, "acknowledged", 0]] * bool(complaint):
        forged.add("control", 10 * SECOND, *record)
    assert_verdict(forged, complaint)


@pytest.mark.parametrize("answered_s, is_caught", [(10, False), (3.9, True)], ids=["repeated", "first"])
def test_so_is_a_first_try_only_if_its_outcome_repeats_none_that_left_the_rack_out(tmp_path, answered_s, is_caught):
    forged, _, request, wider = with_a_wider_try(tmp_path)
    for record in *wider, ["reply", request, 99, "pending", "-", "-"]:
        forged.add("control", int(3.8 * SECOND), *record)
    forged.add("control", int(answered_s * SECOND), "reply", request, 99, "acknowledged", "-", "-")
    assert ("tower output 1: request 99 was acknowledged, but" in forged.check().stdout) == is_caught


def test_a_retried_mute_whose_outcome_lists_no_rack_is_still_owed_at_those_of_its_first_try(tmp_path):
    forged, _, request, wider = with_a_wider_try(tmp_path)
    for at, order, outcome in (8, 98, "pending"), (10, 99, "acknowledged"):
        for record in ["request", request + 1, *wider[0][2:]], *wider[1:], ["reply", request + 1, order, outcome, "-", "-"]:
            forged.add("control", at * SECOND, *record)
    assert_caught(forged, "tower output 1: request 99 was acknowledged, but")


@pytest.mark.parametrize("later_ns, complaint", [(3 * SECOND, None), (1000, "has other labels")], ids=["after", "before"])
def test_a_restores_version_owes_the_labels_only_of_tries_that_came_before_it(tmp_path, later_ns, complaint):
    forged = night(tmp_path, crew(4, "back-up"), *(crew(at, "label") for at in (5, 5.3, 5.6)), crew(7, "restore"), show=SHOW)
    edit = next(it for it in forged.find("control", "request", 7) if it[3] == "apply-removing")
    label = next(it for it in forged.find("control", "label", 7) if it[2] == 0)
    for record in edit[1:], ["restores"], [*label[1:-1], 1234], ["reply", edit[2], 0, "pending", "-", "-"]:
        forged.add("control", edit[0] + later_ns, *record)
    assert_verdict(forged, complaint)


@pytest.mark.parametrize("later_ns, order", [(-SECOND, 0), (1000, 99), (SECOND // 10, 99)],
                         ids=["was turned away", "came before the version", "came after the version"])
def test_a_latency_changes_on_the_sample_of_the_try_that_made_it_though_another(tmp_path, later_ns, order):
    show = 'name = "Gig"\nlatency = "4ms"' + SHOW
    forged = night(tmp_path, APPLY % (4, "slower"), show=show, slower=show.replace("4ms", "6ms"))
    [apply], answer = forged.find("control", "request"), forged.find("control", "reply")[-1]
    for record in apply[1:], ["reply", apply[2], order, "pending", "-", "-"]:
        forged.add("control", apply[0] + later_ns, *record)
    forged.add("control", 10 * SECOND, "reply", apply[2], order, "acknowledged", "-", "-")
    assert_verdict(forged, None)
    answer[6] += 4800
    assert_caught(forged, "played mix at a latency of 6")
