"""The checker allows a mute that a controller sent with no leader, and no other."""

import pytest
from forgery import SECOND, stamp_at
from test_check_edges import cut, number_of
from test_check_requests import night


@pytest.mark.parametrize("sent, node, output, value", [(4, "amp", 0, 1), (6, "amp", 0, 1), (4, "wedge", 0, 1), (4, "amp", 1, 1), (4, "amp", 0, 0)])
def test_a_leaderless_mute_excuses_only_its_own_output_from_then_on(tmp_path, sent, node, output, value):
    forged = night(tmp_path)
    forged.add("amp", 5 * SECOND, "level", 0, 1, 0, 0, stamp_at(forged.manifest, 5), 0)
    forged.add("control", sent * SECOND, "adjust", number_of(forged, node), output, 1, "mute", value, 0, 0, 0)
    said = forged.check().stdout
    assert ("was muted, unlike its table" not in said) == ((sent, node, output, value) == (4, "amp", 0, 1)), said


def muted_with_no_leader(folder, *events, sent):
    """The amp's first output is muted from 5 s to the end, and its table never is. `sent` has times, and True for a mute."""
    forged = night(folder, *events)
    forged.add("amp", 5 * SECOND, "level", 0, 1, 0, 0, stamp_at(forged.manifest, 5), 0)
    for at, is_a_mute in sent:
        forged.add("control", int(at * SECOND), "adjust", number_of(forged, "amp"), 0, 1, "mute", int(is_a_mute), 0, 0, 0)
    return "was muted, unlike its table" not in forged.check().stdout


@pytest.mark.parametrize("cut_for, is_excused", [(1.5, True), (8, False)])
def test_it_excuses_nothing_if_it_cannot_have_been_delivered(tmp_path, cut_for, is_excused):
    assert muted_with_no_leader(tmp_path, cut(3, cut_for, "amp", "control"), sent=[(4, True)]) == is_excused


@pytest.mark.parametrize("events, sent, is_excused", [
    pytest.param([], [(4, True), (8, False)], False, id="unmuted"),
    pytest.param([cut(7, 3, "amp", "control")], [(4, True), (8, False)], True, id="the unmute was lost"),
    pytest.param([], [(3.9, False), (4, True), (4.5, False)], True, id="another try of an earlier unmute"),
    pytest.param([], [(4, True), (8, False), (8.5, True)], True, id="muted again"),
])
def test_an_unmute_with_no_leader_ends_that_excuse(tmp_path, events, sent, is_excused):
    assert muted_with_no_leader(tmp_path, *events, sent=sent) == is_excused
