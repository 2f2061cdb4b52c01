"""The black-box audit: its own driver and checker, written from the documents alone. See tests/audit/README.md."""
