"""The checker allows a mute that a controller sent with no leader, and no other."""

import pytest
from forgery import SECOND, stamp_at
from test_check_edges import number_of
from test_check_requests import night


@pytest.mark.parametrize("sent, node, output, value", [(4, "amp", 0, 1), (6, "amp", 0, 1), (4, "wedge", 0, 1), (4, "amp", 1, 1), (4, "amp", 0, 0)])
def test_a_leaderless_mute_excuses_only_its_own_output_from_then_on(tmp_path, sent, node, output, value):
    forged = night(tmp_path)
    forged.add("amp", 5 * SECOND, "level", 0, 1, 0, 0, stamp_at(forged.manifest, 5), 0)
    forged.add("control", sent * SECOND, "adjust", number_of(forged, node), output, 1, "mute", value, 0, 0, 0)
    said = forged.check().stdout
    assert ("was muted, unlike its table" not in said) == ((sent, node, output, value) == (4, "amp", 0, 1)), said
