"""What `show diff` says that an apply will leave is what then plays."""

import pytest
from field_plant import SHOW, field_api, field_plant  # noqa: F401
from patching import add, remove
from test_console_handling import delays


@pytest.mark.rig
@pytest.mark.parametrize("written, played", [(None, 240), (0, 0), (96, 96)])
def test_a_diff_lists_the_crews_delay_that_a_new_route_will_keep(api, written, played):
    assert api.patch(add("keys", "wedge", delay_samples=240)).status == 200
    assert api.patch(remove("wedge")).status == 200
    delay = "" if written is None else f", delay_samples = {written}"
    later = SHOW.replace("route = [", f'route = [{{ stream = "main", to = "wedge"{delay} }}, ')
    left = api.send("POST", "/show/diff", {"text": later}).json["live_differences"]
    assert api.send("PUT", "/show?wait_ms=20000", {"text": later}).status == 200
    assert delays(api) == {1: played, 2: played}
    kept = [each["name"] for each in left if "(5ms)" in each["detail"]]
    assert kept == (["wedge:1", "wedge:2"] if played != written else []), left
