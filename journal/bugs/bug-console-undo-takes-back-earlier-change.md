# The console's Undo took back the change before the latest

**Seen.** Undo within a second of a pending patch removed the previous, acknowledged route, and the mistake played on.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** A change joined the list for Undo only after its first answer.

**Fix.** It joins the list when it is made, and an Undo waits for that answer.

**Test.** `test_undo_takes_back_the_latest_change_though_that_has_had_no_answer_yet`.

**Cost.** Such an Undo waits up to a second.

**Checked.** A tester of this fix found that a save or a second Undo overtook the one that waited. It now keeps its place: `test_a_second_undo_does_not_overtake_one_that_waits`.
