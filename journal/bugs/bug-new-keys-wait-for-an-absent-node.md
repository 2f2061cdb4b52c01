# A device that had lost its keys was silent for 1.2 s after each start of the controller

**Seen.** `--edits --keys` 28060003: 416 packets were owed, and not played.

**Found by.** The swarm.

**Cause.** The amplifier had lost the new keys with its disk. It had time and its table, but could not check its sender's tags. The controller had just restarted, and
while any device was off it handed out no keys until it had listened for 1.2 s.

**Fix.** Keys go out once most nodes have been heard, those in reach have had their 150 ms to report, and none tells of a later show.

**Test.** `OldKeys.ARestartedControllerThatHasHeardMostNodesDoesNotKeepNewKeysBackForOneThatIsOff`.

**Cost.** A removal that was let go with `--switched-off`, and that an old store lacks, now has 150 ms to be heard of before keys go out. It had 1.2 s.
