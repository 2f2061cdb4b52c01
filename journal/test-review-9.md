# The ninth review of tests

Model-labelled, by a reader who wrote none of the changes. It covers `tests` and `lab` from 91d422ea to 559d53d1, and so is the second reading of [the eighth](test-review-8.md).
A verdict is by reading unless it says what ran. Its own plants, and its two changes to the checker, have had no second reader.

## The checker's laxer rules

The new plants are in test_check_mixed_nights.py and test_backup_source.py.

| Rule | Verdict |
|---|---|
| A retry's settings count at a rack that its outcome leaves out | **Was too wide, and is narrowed.** A retry could set the gain of a rack that its first try never named, against D99. That plant was caught at 91d422ea, and passed. Now only the racks of an earlier try count. 560000702 and 560005484 still pass. |
| With no controller, a failover may end with the night | **Was too wide, and is narrowed.** Once a rack had restarted, any later restart of the spare desk excused a revert. That plant too was caught at 91d422ea, and no longer was. Now the desk must have been off within 0.5 s of the rack. Still wide: it does not ask whether a neighbour holds the failover. `AFailover.*` does. |
| An apply that did not wait for a rack is not judged on replaced outputs | Right. Planted and caught: beside a patch of another output, and under a distant cue. |
| A box with a new uid goes by its version's file | Right. Planted and caught: a box that only says that it has one. |
| With two stores, names may be read by a file that is founded later | Plausible. Planted and caught: a file that was founded before a rename. Its edge, the request's end, has no plant. |
| Of two tries with one date, the answered one counts | Right: it only chooses among real tries. No plant. |
| A version may give way to a change for a given time | Right, and stricter by output. Planted and caught: a cue 100 ms before the apply. That is caught with 500 ms in place of 20 too, so nothing holds the figure. |
| A failover in a freeze; a removal on each network in turn; a delay that a version has since given; a claim with its middle removed | Right. Their authors planted the first three. |
| A box with another uid has 10 s anew to lock | **Wider than its reason:** it takes the box's word for the uid, and its own test gives one that no version does. Not narrowed. |
| A route stays joined to a locked neighbour | It restates the product's rule, so it cannot judge it. |

We widened the third, fourth and fifth rules, and each plant then passed. The checker's other changes are stricter.

## The sim's crew

**Beginning each request with no ticket is less strict, and the old crew was not wrong.** [api.md](../docs/reference/api.md) tells scripts to send the last reply's ticket, as `f7a7247f` did.
The console does so for a change that cannot be undone, since it reads no log first. So does the rig's crew.

Ran with the old crew: `ShowEdits.AnApplyWithNoKeepersLeavesTheTablesAsTheyAre`, `.AnApplyWithNoKeepersTakesNothingOutOfAnArmedChange` and `.AnEmptyStoreFetchesTheShowFromWhicheverNodeAnswers` fail.
Each fails only since one request gets no outcome; their checks of the sound hold. 60 nights from 590000000 with `--edits --stores --copies --outputs` pass with either crew.

So **"patching needs no keepers" (D101) no longer holds for such a client after a lost store.** The change is not undone: the leader cannot tell that request from a retry, and `pending` is safe for both.
`WithKeepersAway.ThatWaitEnds*` shows the wait. The console could avoid it, and the swarm no longer plays such a client.

The crew that gives only the commands that a reply advises is stricter.

## Other tests

All names were compared, and no test was lost or written over. No seed or limit was eased, and the swarm draws as before.

| Change | Verdict |
|---|---|
| test_deploy.py waits for all three members of etcd before it kills one | **The fault comes later.** A first start now needs all three, which is a recorded cost. Ran without the wait: 8 runs passed, and 4 failed while the disk was full. Kept, since the host would otherwise decide. Nothing tests a death during the founding. |
| `lose_quorum` waits until both controllers have one version | **Later too.** A quorum that goes before the standby has read an apply is no longer tried. |
| The blue cut | Stricter in its times. But it is set up again whenever the cut ends first, so an emergency edit that waited for blue only now and then would pass. |
| Two `Changeover.*`, and one in test_changeover.py, also empty the grandmasters' disks | Rightly changed. Ran the two old nights: every promise holds, and only the time to playing differs. They rest on what is left of KB3. |
| `LongFile.ThatIsWrittenOver*` writes one noise in both formats | Rightly changed: it had expected another sound to play. |
| The sheet's expected failure became a test of the receiver | Right. No test takes such a sheet from the import to the rack. |
| The swarm's worst spread leaves out nights with a false order | No verdict changed, and those nights are listed. |
| The probe lets the witness of arrivals allocate | Laxer, for the laboratory's code only. The meters' budget is unchanged. |
| The test of a cut IGMP became an expected failure | As strict: `play` and `gaps` still fail it outright. |
| The other cases and expected failures that became plain; the mock registry; the upgrade trial; the handover; `what-if`; the helpers | As strict or stricter. |

## The arguments

One that no fix is possible holds only if no answer is safe in both runs, or the safe one is given. A cost in availability does not count.

| Argument | Verdict |
|---|---|
| KB23, a delay in an overstated length | **Not impossible.** Its own second row is a fix, which costs the lock until `accept-cable`. It does show that no rule has both. The attempts were real, and a false lock stays by choice. |
| KB13, an island that goes back wholly | **Not impossible.** It names a fix that costs only a lock, and that was not built. |
| KB14 | None is claimed. The attempt was real, but it was undone for lost locks, and what came back is a false one. |
| KB21 | **Holds** that `play` and `align` cannot both be kept. Elsewhere the wrong sound counts as worse than none, so the default is still a choice. It does not cover software stamps with no fault. |
| KB82 | **Not impossible:** the order could be refused, at a cost in sound. |
| Clocks 1.64 ms apart after a false `declare-off` | **Holds,** given that the order exists. |
| KB51, two VLANs or one transparent clock | **Holds** for what two ends see of an idle network. Load might tell, and is not argued. |
| KB10, 200 while `pending` | **Holds** that no refusal follows. A client still cannot tell from it that both networks carry the route. |
| KB29, a block that was never read | **Not impossible,** as it says: it costs a read of each file. |
| A new request under a stale ticket | **Holds:** the safe answer is given. |
| A waiting mute acts again after it was taken back | A choice, on the safe side. |
| A recall undoes the revert of one side | **Holds,** if a route has one source. |
| KB78; KB80 with no controller | **Hold:** silence is given. |
| KB61 breaks no promise | **Not shown.** A forged release makes other devices switch, and D66 says that one box's key commands no other. That was not run. |
| KB65, new keys under the old | **Holds** for D51 and D52. But D53 says that forgotten keys open nothing, and with a recording they open the new ones. That is not argued. |
| KB66 breaks no promise | **Does not hold** for a foreign stream. L9 is a limit, and itself names B1 and D5 as broken. |
| KB67 and KB69 break no promise | **In part.** In a stock election a guest with no key sets the time, against D66's words. Filling a trunk, the tunnels, mDNS and the registry were not tried. |
| KB31 | **Holds** for two plants with keys. The rest was not run. |

## Can the tests tell the truth?

| Demand | State at 559d53d1 |
|---|---|
| A case with no verdict fails (KB95) | **Done.** |
| Each failing seed is its own case (KB96) | **The means are done, and the list is not.** Ran at 6ffae2d2: 8 of the 19 lines of seeds.txt no longer fail as listed. Most failing seeds of [the latest nights](mixed-nights-traced.md) and of the eighth review have no line. |
| No passing test asserts a false lock | **Done, but for a crew's false order.** `ADeclaration.ThatIsFalse*`, `AnAcceptedRoundTrip.ThatIsReally*` and `test_a_false_declaration_excuses_*` assert locked clocks over 2 µs apart, which KB23 lists. This was a search, and not a reading of every test. |
| The checker catches the bad nights (KB47) | **Done.** Ran their forgeries. |
| It blames no right night (KB48) | **Not done:** 9000749 and 877000043, and those that are not traced. |
| KB98, KB99 and KB101 are narrowed, with plants | **Done,** and the newest plants ran. Nothing is yet owed while two ends have other ids, which is right: silence is promised there. |
| KB95, KB100, KB103 and KB104 have an independent check | **Done.** The fifth review left out `comes_before`. We read it: it holds no retry or apply to any order, nor any request across a lost copy. The probe has no planted send. |
| KB97 and KB108 | **Done.** The crew still withdraws a distant cue unadvised. |
| KB102, KB105 and KB106 | **In part,** as the eighth review says. What is left has no expected failure. |

## Not read

The product's changes, and most new test files. The arguments were judged as written. The tests of IGMP leaves, the probe and the upgrade trial were not run.
