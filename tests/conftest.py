"""Sets the voters for every test, and starts the longest tests first, so that `make test` does not end on one core."""

import os
from pathlib import Path

import pytest

# Most tests choose their faults for a quorum of all devices. A test of the usual voters passes `--voters few`.
# `make soak` also plays with the usual voters those tests that need no particular quorum.
os.environ["CORVANE_VOTERS"] = os.environ.get("TEST_VOTERS", "devices")
# Installed nodes send the test signal, so that what they play can be checked.
os.environ["CORVANE_TEST_SIGNAL"] = "1"
# Most tests give their nodes no keys. A test of what is refused without them takes `safe_defaults`.
os.environ["CORVANE_INSECURE"] = "1"

LONGEST = [line for line in Path(__file__).with_name("longest.txt").read_text().splitlines() if not line.startswith("#")]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    def rank(item):
        return next((place for place, words in enumerate(LONGEST) if words in item.nodeid), len(LONGEST))

    if hasattr(config, "workerinput"):  # one at a time, the order gains nothing
        items.sort(key=rank)


@pytest.fixture
def safe_defaults(monkeypatch):
    monkeypatch.delenv("CORVANE_INSECURE")
