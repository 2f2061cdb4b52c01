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

**Open** (`stock-election-is-slow`) Two of those 300 nights are left. The only grandmaster's own stamps are out by 100 µs, and a switch leads with a provisional time. The grandmaster's copy of that stays a guess,
so it never leads. If it did, the whole part would play by those stamps, so that was not tried. The checker counts it as a candidate, and was not eased. One of the two passed before, by chance: its grandmaster now founds a time sooner, and is then counted.

Also seen, with no case: behind transparent switches, with every timing message replayed a second later, a backup takes 2.4 s to lead.
