"""Checks a running plant against docs/promise-list.md, from what its clients were told and what its outputs sounded."""
