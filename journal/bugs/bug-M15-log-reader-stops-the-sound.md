# The reader of a device's log could kill it, or hang it

**Seen.** When the reader of its pipe ended, the next line killed a device by SIGPIPE. When the reader only stopped, the
media thread blocked for good.

**Cause.** Each thread wrote its own lines, under spdlog's lock, and SIGPIPE was not ignored.

**Fix.** spdlog's lines go through the queue of [C2](bug-C2-full-disk-under-the-log.md), whose lock is never held during
a write. Nodes ignore SIGPIPE.

**Test.** `test_logs.py::test_installed_nodes_take_a_route_whatever_becomes_of_their_logs`.

**Cost.** As for C2. A line's level is no longer coloured on a terminal.

**Checked.** An independent reader read the change and reran the case, and tried no new attack.
