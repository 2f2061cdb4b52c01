# A command with `--id` sent no ticket

**Seen.** By reading only: a copy of its request that arrived late, after a lost store, could run though the request had been refused or had ended.

**Found by.** A review of the documented limits.

**Cause.** A ticket also says that the request has had no outcome yet, which a command that is typed again cannot promise. So it sent none.

**Fix.** It sends tickets, with `?may_have_ended=true`. A stale copy then starts nothing, and the answers are otherwise those of a request with no ticket.

**Cost.** One more round trip. Scripts that send no ticket are as exposed as before.

**Test.** `test_a_command_with_an_id_sends_no_copy_without_a_ticket`, `Mailboxes.ARequestThatMayHaveEndedIsNotRefusedForARackThatWasRemovedUnheard`.
