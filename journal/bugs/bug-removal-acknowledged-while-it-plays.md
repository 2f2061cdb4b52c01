# The removal of a receiver that could not be heard was acknowledged while it played

**Seen.** On real processes it played on for 4 s, until it was reached. Its room on a full trunk was given away meanwhile, and other routes there broke up.

**Found by.** The check of the promises. A tester of the fix for full trunks found the second part.

**Cause.** An apply waited for a removed device to fall silent only while that was in reach. A removed device had no path, and so took no room.

**Tried first.** A quorum of one for each removed receiver. The next apply would have dropped it, and to carry it on would have kept every later apply `pending`.

**Fix.** The stored show lists each removed receiver that may be playing, with its request and its streams. That request has a part for the receiver, which ends when its box has saved the
removal and plays nothing, or when an apply names it with `--switched-off`. Until then its streams count on every link.

The first version went by the receiver's status, which does not count once its key is retired. The swarm found that in 2 nights of 450.

That left the removal of a killed node `pending` for good, and the case of an older bug, in which a stolen box is sent new keys, could no longer be run. Silence cannot tell dead from cut off, but a machine
that has outlived its node can: its kernel refuses datagrams to the node's ports. `native::Knocker` asks on both networks. It asks at two ports, since a firewall may reject control traffic, and compares
the MAC addresses with those that the box reported, since another machine may have taken its addresses. It cannot see through a firewall that rejects both ports on both networks.

**Cost.** Two fields in a native box's report, and two empty datagrams a second while a removed receiver is not heard. Removing a receiver that has routes, and whose machine is off, takes `--switched-off NAME`. Without that the apply is in force but `pending`, and its reason says so. An apply that removes a receiver and
gives its room to another stream is refused, as any exchange on a full link is. One field in the stored show, which earlier builds skip.
After a lost store, the room that is kept is that of the routes which the controller knew.

**Tests.** `ShowEdits.TheRemovalOfAReceiverThatCannotBeHeardIsNotAcknowledgedWhileItPlays`, `ARemovalWaitsForItsReceiverThroughARestartOrALossOfTheStore`,
`TheRemovalOfADeadReceiverHoldsUpNoOtherApplyAndEndsWhenTheCrewSaysThatItIsOff`, and `TightTrunk.ARemovedReceiverKeepsItsRoomUntilItHasFallenSilent`.
On real interfaces, `test_a_removal_ends_for_a_receiver_whose_machine_shows_that_it_has_stopped_and_for_no_other`.
