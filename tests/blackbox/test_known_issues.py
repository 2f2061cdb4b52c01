"""Open bugs, each with a row in docs/known-issues.md. Only a test's last check may fail, and it must until the bug is mended."""

import pytest
from test_successor_clients import StillOpen

pytestmark = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)


def once_mended(holds, seen):
    if not holds:
        raise StillOpen(seen)
