# A mute that was given with no leader was lifted, or missed outputs

**Seen.** With etcd away, the crew muted everything. Then:

1. an unmute from before the outage ran when etcd returned, and the PA sounded by itself;
2. the retry of an acknowledged unmute acted again;
3. a rack that restarted was never sent a mute that was still being retried;
4. a mute from the leader's last two seconds could not be taken back;
5. a standby left out the outputs that an apply had added.

**Found by.** An independent test of the core. All are holes in [the fix](bug-no-mute-without-etcds-quorum.md) that sends such mutes.

**Cause.** Nothing ordered a held mute against the mailbox. The controller worked out what an unmute took back, from its own entries and its own file, though only the rack has the receipts and knows its outputs.

**Fix.** The rack decides. It is sent the unmute itself, and passes over one that it has had or has a receipt for. It notes when it first heard each mute, and an unmute that was accepted
before then leaves that alone. If that is all its outputs, it ends `superseded`; otherwise it acts on the rest, and is `pending` until the next mute or unmute there.
Copies are counted for each life of a rack. A leader always sends its own unmutes early, so they do not rest on the two clocks agreeing.

A second test found that an unmute which was still waiting acted again at the next leader, over a later mute. It is now dated by when the rack first heard it.
A waiting *mute* that was taken back does act again then. It has had no outcome, and silence is the safe side.

**Cost.** Two fields in `EarlyMutes`, and one more datagram for each rack that is unmuted.

**Test.** `leaderless_mutes_test.cpp`, and `test_a_standbys_mute_reaches_outputs_that_its_file_lacks`.
