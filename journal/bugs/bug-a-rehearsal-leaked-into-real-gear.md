# A rehearsal's addresses and latency reached real gear, by its store and by its export

**How it showed.** With the store of `corvane up`, every route on real gear was silent. If the rehearsal had `--also`, they played at `rehearsal_latency`, and no apply could change that.
A night in lockstep on the same `--disks` did so too. And `route export` of a rehearsal wrote 100 ms as the show's `latency`.

**Found by.** A tester of the operator's tools.

**Cause.** The stored show holds what the kind of run did to the file: fixed addresses, the looser latency, and the allowance for kernel stamps. Nothing undid that, and the written latency was kept nowhere.

**Fix.** The show keeps the written latency, and an export gives that. A controller that finds a show from another kind of run, in its store or on the nodes, makes
a next version that suits its own (`Term::settle_show`). To refuse the store would have been simpler, but it is the only way to carry scenes from a rehearsal.

**Cost.** One field in the stored show. Where an earlier build stored a rehearsal, the latency comes from the controller's file, as the clocks' allowances do after kernel stamps.

**Tests.** `test_real_gear_plays_the_routes_of_a_rehearsals_store_at_the_shows_own_latency`, and `test_a_rehearsals_latency_is_neither_exported_as_the_shows_nor_kept_for_a_night_in_lockstep`.
