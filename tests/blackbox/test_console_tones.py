"""A tone's time runs from the press of its button."""

from urllib.parse import parse_qs, urlsplit

import pytest
from browser import chromium
from live import eventually, running
from patching import apis_of, show_file
from test_console_answers import outcome_of
from test_console_handling import BE_PATIENT

pytestmark = pytest.mark.rig

# The first try is lost, and the network returns a minute later.
LOSE_THE_FIRST_TONE = """
  const send = window.fetch, now = performance.now.bind(performance);
  window.tries = [];
  window.fetch = (url, options) => {
    if (!url.includes("/outputs/tone") || window.tries.push(url) > 1) return send(url, options);
    performance.now = () => now() + 60000;
    return Promise.reject(new TypeError("Failed to fetch"));
  };"""


def test_a_tone_that_is_sent_again_states_its_age(tmp_path):
    """The controller takes that off its length, though not in lockstep."""
    with running("up", show_file(tmp_path)) as plant, chromium() as page:
        api = apis_of(plant)["control"]
        eventually(api.is_settled)
        page.open(api.address.geturl())
        page.find("main > *")
        page.run(BE_PATIENT)
        page.go("outputs")
        page.run(LOSE_THE_FIRST_TONE)
        page.press("Tone array:1")
        outcome_of(page, "Tone on array:1")
        assert int(parse_qs(urlsplit(page.run("return window.tries.pop()")).query)["age_ms"][0]) >= 60000
