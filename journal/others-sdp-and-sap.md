# Where we part from the RFCs on SDP and SAP

**Problem.** Ten faults came of reading our SDP and SAP against RFC 2974, 4570, 7104, 7273 and 8866, and IS-05's examples. Most needed only the clause. These needed a choice.

| The RFC says | We | Because |
|---|---|---|
| The `o=` line identifies a session | also ask for a new version or the same name, and for both if the id is 0 | ffmpeg gives every stream `o=- 0 0`, and files written by hand share one line. |
| A deletion is matched by its `o=` line | try its hash first | The same. |
| A session lasts an hour at least | keep it for ten intervals, from 5 minutes to an hour | A dead stream's name would block its successor's for an hour. An announcer slower than 5 minutes drops out once, before its interval is known. |
| A filter lists any number of sources | take two as red and blue, and refuse more | A route has one source to a leg. |
| `a=charset` may name another encoding | show such bytes as `%XX` | The names stay different, and nothing is guessed. |

A stream of ours that only changes is not deleted first, since a player may stop at a deletion, and every new grandmaster is a change.

The API's SDP takes its version from the calendar when it differs from the last one served. A digest would not rise, and a stored counter would put a write behind a read.
So the version also rises at a controller's restart, and is not the same number as in the device's own announcement.
