# After a lost store, a receiver that an apply had added was taken to hold nothing

**Seen.** It was off. Its routes were listed as empty, and its room on a trunk was given away, so untouched routes fell silent when it returned.

**Found by.** A tester of the fixes for full trunks and for listings, on real processes.

**Cause.** The doubt was put only on the receivers of the controller's file, before the show was fetched from the nodes.

**Fix.** Every receiver that comes with a fetched show is in doubt until it is heard.

**Test.** `test_after_a_lost_store_a_receiver_that_an_apply_added_is_in_doubt_too`.

**Cost.** That includes one that was added and has never been switched on.

The same tester found two more, which that test covers too. NMOS's `/active` said that a receiver in doubt was disabled, and is now 503. And a receiver that the leader's own apply had added
made every unknown scene 503 until it was switched on. It no longer does, until that controller restarts.
