# A night that seemed to lose an acknowledged route

**Seen.** `keep` broke: 160 packets were owed on a route that was not running.

**Found by.** The swarm (84100053).

**Cause.** No route was lost. The switches thawed at 9.45 s, and the rack had show time and its whole table at 10.14 s. The leader had a forced version that no box had seen, so it listened for 1.2 s before it gave that out, and confirmed the rack at 10.67 s. The checker allows until 10.5 s. Queued requests then removed the route, so it never started, and reported no gap.

**Fix.** None. A leader that listened less could start a fork, and a rack that waited less could play a stale table. The rack waits for 1 s at most.

**Test.** The night is still an expected failure.

**Cost.** None.
