# A stereo stream whose right output had been borrowed through NMOS stayed mono

**Seen.** Receiver 2 took the right output of receiver 1's stream, and was disabled. Connected again, receiver 1 played only the left.

**Found by.** A tester of the clients, on real processes.

**Cause.** Any route's width was taken for the crew's choice, even where an activation had cut it.

**Fix.** An activation notes the width of a route that it cuts, for as long as that stays as it was left. Connected again, the route takes back those outputs, [as far as they are free](bug-nmos-reconnection-replaced-the-crews-patch.md).

**Test.** `test_a_route_that_another_activation_cut_short_has_its_width_when_it_is_connected_again`.

**Cost.** The note is in memory only. After a restart or a change of leader, the width counts as the crew's.
