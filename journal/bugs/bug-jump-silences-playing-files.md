# A jump of show time silenced files that were playing

**Seen.** A deck restarted, and a house clock took over within 10 s. That deck fell silent, or played out of step by the jump. Also, after a jump back, files that played on were listed as stopped, and a seek stopped them.

**Found by.** An independent test of [the fix that put files on show time](bug-parts-keep-the-old-show-time.md), which caused both.

**Cause.** A command that comes far from its sample suggests that the sender's time is wrong, so its files move at a jump soon after. The command that a deck reads from its disk was judged so too. And the controller took it that every sender stops when show time goes back.

**Fix.** A command that comes before the sender has any time raises no doubt. The listed mode, and whether a seek plays, go by the last command alone.

**Cost.** A deck that restarts alone, founds a time of its own that is past the command, and then joins the plant is out of step until the next command. After a cold start at an earlier time, silent files are listed as playing, and a seek starts them. Both were so before the first fix. A deck that has no saved command, and hears it only once it has time, still moves at a jump in the next 10 s.

**Test.** `OldCommands.ThatWereSavedPlayOnThroughAJumpJustAfterARestart` and the tests of [the next fix](bug-playback-forgets-a-jump.md).
