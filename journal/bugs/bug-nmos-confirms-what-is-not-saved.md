# NMOS answered 200 for an activation that no disk had

**Seen.** With etcd hung, an immediate activation got 200 and `/active` named the new sender. The request was then lost.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Both were read from the controller's newest table, saved or not.

**Fix.** 200 needs the receiver to say that it has that version. While a receiver lacks an edit, `/active` gives what it last said that it plays.

**Test.** `test_an_activation_that_its_receiver_has_not_been_given_is_not_active`, and `test_nmos_confirms_neither_a_repeated_cancellation_nor_an_activation_that_the_store_lacks`.

**Cost.** An activation for a receiver that is away gets 500 where it got 200, though it completes later. With a slow store the answer takes up to 4.7 s.

**Checked.** A tester of this fix found `/active` wrong again after a controller's restart, with the receiver still away. It is now 503 then: `test_a_new_leader_does_not_say_what_is_active_where_an_unheard_receiver_has_a_change_pending`. IS-04's `subscription` still follows the store.
