"""What all the tests share: a hall of machines, the witness of the host, and detail for assertions that fail elsewhere."""

from pathlib import Path

import pytest

pytest.register_assert_rewrite("product", "patching", "contract", "sound")

from host import HOST  # noqa: E402
from namespaces import open_hall  # noqa: E402
from pace import open_pace  # noqa: E402
from product import CORVANE  # noqa: E402


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    witness = Path(CORVANE).with_name("witness")
    if item.get_closest_marker("realtime") and witness.exists():
        HOST.watch(witness)
    else:
        HOST.close()


def pytest_terminal_summary(terminalreporter):
    HOST.close()
    if HOST.blamed:
        terminalreporter.section("missed while the whole machine stood still", yellow=True)
        terminalreporter.write_line("\n".join(HOST.blamed))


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
