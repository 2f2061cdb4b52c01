"""What all the tests share: a hall of machines, the wall clock for `make realtime`, and detail for assertions that fail elsewhere."""

import pytest

pytest.register_assert_rewrite("product", "patching", "contract", "sound")

from live import WALL_CLOCK  # noqa: E402
from namespaces import open_hall  # noqa: E402
from pace import open_pace  # noqa: E402


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if WALL_CLOCK and item.get_closest_marker("rig"):
            item.add_marker(pytest.mark.realtime)


@pytest.fixture
def pace(request, tmp_path):
    """`content`, unless the test asks for others."""
    with open_pace(getattr(request, "param", "content"), tmp_path) as opened:
        yield opened


@pytest.fixture
def hall(tmp_path, pace):
    with open_hall(tmp_path, pace) as opened:
        opened.add_bridges()
        yield opened
