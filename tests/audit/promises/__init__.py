"""Checks a running plant against tests/audit/promise-list.md, from what its clients were told and what its outputs sounded."""
