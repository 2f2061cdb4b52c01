# A mute that was refused stayed in force

**Seen.** A standby with an older show sent a mute, and the leader refused the same request. Likewise a guest's mute passed an edit that took her zone away, and got 403. Both outputs stayed silent.

**Found by.** An independent test.

**Cause.** The leader did not know which requests its racks held, and a refusal by name left no receipt at any rack.

**Fix.** A rack reports the requests whose mutes it holds. One that is known to have acted ends as `superseded`, and is saved. If the refusal came first, the leader lifts the mute as soon as it is reported.

**Test.** `AMuteThatTheLeaderCannotTakeEitherStandsOrIsRefused`, `EndAsSupersededIfTheirGuestLosesTheZoneMeanwhile`.

**Cost.** If the refusal comes first, the output dips for a round trip.
