# An export with an NMOS route on one leg could not be applied

**Seen.** The apply was refused, since it would have replaced that route with another of the same name.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** NMOS can listen on red alone. The export wrote an SDP with one section, which is listened for on both networks.

**Fix.** That section is named `red-only` or `blue-only`, and is read back so.

**Test.** `ForeignDescription.SaysWhichLegsAreListenedTo` and `test_an_export_with_a_route_that_listens_on_one_leg_can_be_applied`.

**Cost.** Two names in `a=mid` have a meaning.
