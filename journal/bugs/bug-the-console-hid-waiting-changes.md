# The console hid changes that were waiting, and one could not be given up

**Seen.** A patch and a mute for a dead rack vanished behind the next green reply, and the crosspoint read "failing". After a reload the page advised repeating them. An unmute that no controller answered was shown nowhere, and acted when the controller returned.

**Found by.** An independent test of the console.

**Cause.** Only edits of the show, and waits that the leader had explained, were listed, and only in the tab that made them.

**Fix.** Every change that waits is listed with every view. Each page follows the controller's log, so other tabs' and other clients' changes are listed too. A reload warns only of what no controller had taken. A route that its unheard rack has yet to get reads "pending".

**Cost.** Each open page reads the new end of the log once a second, and asks about four pending requests at most. A page that opens finds those among the last 500 requests.

**Test.** `test_console_pending.py`.
