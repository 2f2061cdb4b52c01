"""An audit from outside: its own driver and checker, written from the documents alone. See docs/lab/audit.md."""
