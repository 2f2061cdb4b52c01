"""Gives failed assertions in the shared helpers the same detail as those in tests."""

import pytest

pytest.register_assert_rewrite("product", "patching", "contract")
