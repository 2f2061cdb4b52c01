# A big NMOS salvo switched over half a second

**Seen.** Of 1,920 activations for one time, sent 6 s ahead, 390 to 660 switched up to 0.7 s late on a busy machine.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Each became a request in the last second, a few in each turn, with a table and a commit after every turn. Those that were armed asked how they stood every 10 ms.

**Fix.** None asks before its time, which alone still left 170 to 422 late. A device's requests are made in one turn, which took 0.6 to 1 s for all and split one run in three. So a salvo is also handed over 2 ms ahead for each entry.

**Test.** `test_a_big_salvo_is_armed_sooner_and_switches_on_one_sample`.

**Cost.** A salvo of over 500 can be cancelled for less long: until 4 s before its time, if it has 2,000. One that is sent later than that may still be late.
