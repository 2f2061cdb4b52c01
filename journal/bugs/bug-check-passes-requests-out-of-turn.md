# `corvane check` passed requests that were taken out of turn, taken twice, or read by the wrong names

**Seen.** No promise broke in any of these nights.

- A receiver that was away took an armed change before an earlier one, called it `superseded`, and ended on another stream than its twin (R10, W18).
- A delay that waited for its sample never came, where a cue hit the same output.
- After a lost store, a late copy of an acknowledged recall switched a receiver that had joined the scene since.
- After a rename and a lost store, a patch played the stream that used to have its name (P7).

**Cause.** The checker asked no cause of `superseded`. It let any request that was open at a cue's time come again after the cue, for the rest of the night.
It put every retry in doubt. And the door recorded the stream that the controller had looked up, so the checker shared the controller's mistake.

**Fix.** `turns.cpp` says when one request must come before another, and when a retry must do nothing. `last_words.cpp` asks a cause of each `superseded`,
and lets a last word change only if a node's disk was lost as well as the store. The door records the names that the client gave, and `names.cpp` reads them
by the last acknowledged show.

One case has no right order. An edit waits behind a change that has a sample, and a cue falls due before that sample. The edit is then before the cue by
time, and after it by the queue, so both orders pass.

**Test.** `test_check_requests.py`. The old checker passed each of its planted violations.

**Cost.** The evidence has two more records, `named` and `show-node-name`. A run with requests for a given time has its devices' evidence read twice.
