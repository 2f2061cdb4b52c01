# The console acted unasked, and looked fresh when it was not

**Seen.** A key on *Shelve for* shelved the alarm. A spare stopped a running desk with no question. The consent to an apply lay under routes that would stay. Old clocks were in full colour. A revoked token gave an empty form, a changed role did not show, and the next person saw the last one's notices. There were a dozen smaller faults, such as muted racks with no mark in the matrix, a refused label that was wiped, and a search for "vocal" that offered to mute a stage box.

**Found by.** An independent test of the console.

**Cause.** A choice acted as it changed. Only `/health` was checked for age. The role was read once, and the page's changes outlived a log-out.

**Fix.** Shelving has a button, and replacing a running box asks. The consent follows its routes. Any poll that goes unanswered greys the page. The role is read every 2 s, and leaving drops all that the person had under way.

**Cost.** Shelving takes one more press, unless it is for an hour.

**Test.** `test_console_alarms.py`, `test_console_pending.py`, `test_console_tokens.py`, and `test_the_console_asks_before_a_spare_stops_a_running_box`.
