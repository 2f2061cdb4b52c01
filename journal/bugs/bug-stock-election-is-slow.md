# A stock election is slower than its promise

**Seen** `swarm --stock` broke `election` in about 1 night of 100, and in 14 of 60 with `--voters --sick-leaders`.

**Cause** A grandmaster whose cables all came back listened for 2.5 s before it led, as other makers' clocks may be silent for so long. And a leader that had failed took the lead back after 10 s
with a good link, which is after the plant must have settled.

**Fix** It listens for 625 ms if only boundary clocks of ours have been heard on its cables. A failed leader takes the lead back after 5 s, and only once, so that a fault which comes and goes moves the lead three times at most.

**Test** `AStockElection.HasALeaderSoonAfterItsCablesComeBackToSwitchesOfOurs`, `AStockElection.HandsTheLeadBackWhileThePlantSettlesAndOnlyOnce`.

**Cost** After a second failure the best dataset leads again only on `order take-over`, on a restart, or when the backup fails.

**Again.** Five nights of 300 with `--stock --voters --sick-leaders` still broke `election`. **Found by.** The swarm. Three causes are mended, and the first two are not of the stock election alone.

| Cause | Fix | Test, in `TheSwarmFound` |
|---|---|---|
| Noise ended just before an election. The winner's links took over 2 s to unlearn it, so it said that it was failing, and was replaced 2.3 s after the failure. | A leader that sees the noise stop does not say so in its first 3 s. | `ANewLeaderIsNotReplacedForNoiseThatHasEnded` |
| A grandmaster restarted beside an acting switch whose own time was a guess, and waited for a better one. | The switch says that it has a guess. A grandmaster with a good link then succeeds it. | `AGrandmasterSucceedsASwitchWhoseOwnTimeIsAGuess` |
| A grandmaster lost its source while it had only a guess, and listened for 2.5 s before it founded a time. | It listens for 625 ms, if only switches of ours are on its cables. | `AGrandmasterThatDropsAGuessListensBrieflyToSwitchesOfOurs` |

That costs one more flag in a claim. A leader whose noise pauses in its first 3 s is replaced up to 2 s later.

**A third time.** A grandmaster with bad stamps of its own followed a switch, and never succeeded it. **Found by.** The swarm. Under the show's election it sets its clock in the end, and then leads.
In a stock election no clock is set by a switch, nor anywhere by a provisional time, so its copy stayed a guess.

**Open** (`stock-election-is-slow`). We let it succeed after a second if it was within 150 µs. In 1,600 nights with `--stock --voters --sick-leaders` that mended about 13.
But the plant then played by those stamps, which [put outputs up to 160 µs apart](bug-guessing-grandmaster-parts-outputs.md), so that is undone. A limit of 1 ms was worse still.
A switch that keeps good time does less harm. The checker counts such a grandmaster as a candidate, and was not eased.

Also seen, with no case: behind transparent switches, with every timing message replayed a second later, a backup takes 2.4 s to lead.
