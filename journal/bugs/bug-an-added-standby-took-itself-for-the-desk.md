# An added standby took itself for the desk

**Seen.** A second controller was started before the apply that added it. It later led as "desk", said that it was itself lost, and did not say so of the desk.

**Found by.** An independent test of the change by which a standby follows the stored show. That change caused it.

**Cause.** The API found its own node by the uid at its last position. After a version that lacked it, that was another node's.

**Fix.** It trusts that uid only if the node has its name. Otherwise it looks for the controller of that name.

**Cost.** None. Until the show has it, its alarms are still worked out from that other node's place.

**Test.** `test_a_standby_keeps_its_name_though_it_began_before_the_show_had_it`.
