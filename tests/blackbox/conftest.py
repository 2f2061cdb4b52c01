"""What all the tests share: a hall of machines, and detail for the assertions that fail in helpers."""

import pytest

pytest.register_assert_rewrite("product", "patching", "contract")

from namespaces import open_hall  # noqa: E402


@pytest.fixture
def hall(tmp_path):
    with open_hall(tmp_path) as opened:
        opened.add_bridges()
        yield opened
