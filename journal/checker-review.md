# Review of the checker rules and tests that changed after failing seeds

An independent reader, who wrote none of them, read every change to the checker, the swarm and the existing tests from `1477d47` to `66d70f2`.
The judge of a real show's evidence and new test files were left out. [An earlier review](changed-tests-review.md) covers what came before.
Of each change that lets something pass, two things were asked. Was the old rule wrong by the promises? Is the new one as strict as it can be?

Where there was doubt, the reader planted a violation, or put the old rule back in a private build and ran the seed and fresh nights.
A verdict with no evidence beside it is by reading alone. The reader did not run `make test`.

## Still open

1. **A removed box may play on, after any earlier loss of the store** (`may_be_forgotten` in `absences.cpp`). Wider than needed.
   A box was added at 2 s, the store was emptied at 6 s and fetched the show back, and an apply removed the box at 14 s. The product silenced it.
   With evidence planted in which it plays on, no promise broke; without the loss, `play` and `keep` did. The rule should hold only while the store
   still lacks the apply that last had the box (`times_lost`). In a private build that caught the plant, and the rule's seed, `--edits --keys` 353340001, still passed.
   **That narrowing has since been made, as written here.** What remains is the product's: a store that never learnt of a box does not silence it.
2. **Joined outputs may play one stream at two latencies without limit, if one is marked or the stream is foreign.** `align` allows no such echo after 2 s.
   After a change to 54 ms, the controller was switched off, and a sender and one of its two amplifiers restarted on empty disks. The amplifiers were 50 ms apart
   for the remaining 12.6 s, and `align` held. `echo_s` counts it, and [the promises](../lab/checker/README.md#play) say so, but the product is not mended.
3. An apply that was never answered counts as lost though no controller died (`was_lost` in `absences.cpp`). It should need such a death between the two applies. **It now does.**
4. The latency is not judged for up to 1 s before an apply's sample, after any earlier loss of the store (`latency.cpp`). Its seed, 337000010, needs that only while
   a controller's file may be the show. Small, since outputs are still compared with each other.

Two accepted rules go beyond the words of the promises. A false `declare-off` excuses `align` as it does `time`. And a hole in a real show's evidence
leaves every promise `untested`, where in a rehearsal it is a failure.

## Not accepted, and since mended

| Change | Verdict | Evidence | Now |
|---|---|---|---|
| A refused edit may sound after any later loss of the store | Hid a product fault | None of 800 nights with `--stores` needed it | Undone. An edit that was ever queued ends `superseded` |
| No time is owed through a switch that was out of touch at a change of keys | Hid a product fault | A directed night with every disk kept: an amplifier was silent for the last 24 s, and no promise broke. A restarted controller had forgotten to wait for the switch | Undone. That night plays |
| The wait for a controller counts from when a receiver has show time | Hid a product fault | The product had been mended for the same seed, 201301196, which passed under the old rule | Undone |
| Each output is held to the latency that its device claims | Hid an echo | Two locked amplifiers played 50 ms apart for 12.6 s, with `echo_s` 0 | Counted, and the output is marked. The echo itself is open |
| Wrong content is excused where both ends have one name for two streams | Not in the promises | It passed unreported in 13 of 300 nights with `--names`, for up to 2,339 packets | Undone |
| A lost disk excuses a node's time from the first change of keys | Too wide | Old keys work until they are retired | From their retirement |
| A join may be hindered for 5 s after any request | Too wide | Its seed, 70100173, needs only the wait behind earlier requests | Only for that wait |
| 1 s of gaps after any renumbering, between ends that were joined all along | Not needed | `play` broke for that in none of 1,150 nights without it | Deleted |
| A stream whose name is ever reused may be silent while an end has only a file | Too wide | Three packets were taken out, 9 s before any rename, and not noticed | Only while the ends may differ. They are noticed |
| A box that an apply added, or a spare, never counts as holding the show | Too wide | 300 nights did not need it for added boxes | It counts once it has been admitted |
| An apply needs no proof at a device that a lost store has not heard | Too wide | | Routes of the apply's own file must be proved |
| An apply may build on any earlier file while the store has not heard that receiver | Too wide | None of 500 nights needed it | Only until the store has the show back |
| A receiver may take an armed change before an edit that was waiting | Too wide | A withdrawn change was made to fire, and no promise broke | Only a change that is still open. The plant is caught |
| The swarm gave no name to three streams | Narrowed after a failure | With that draw put back, 9300139 (`--edits --stores --names`, at `5df191f`) played 8 packets of wrong content | Drawn again. That seed passes, though its night may have changed |
| The intruder's broadcast flood left the timing class | A weaker test | It passes at PTP's port too | Sent to that port |
| The only ptp4l grandmaster with a default dataset was given a priority | Lost a case | | The case has its own test |

## Accepted

| Change | Why |
|---|---|
| `align` has no exception for a faulty path or a renumbered sender, and the time to slew is bounded | Stricter |
| `ack`: a scene is judged from 2 s after a renumbering, and only a receiver on another time may be late | Stricter |
| `ack`: an armed change must happen, a recall brings only a form that its scene had, an unforeseen form must play | Stricter |
| `align`: under a false `declare-off`, unmarked outputs are compared under one leader | It follows from the same excuse in `time`. Joined outputs are still compared |
| `play`: a later life's packets do not cancel an earlier life's excuse; a stopped route is remembered for its lag | The evidence had been misread |
| `play`: the 1 s wait also holds while a lost store can reach no copy of the show | Such a controller is as good as absent, and the 1 s stands |
| Routes name streams, and take the form of a version that the receiver may be running | Simpler. An old form and a removed stream are planted and caught |
| An unconfirmed device, or one whose table survives nowhere, may play an applied file's routes | `keep` asks no more |
| Edits, saves, armed changes and applies that wait together may take either order | No order is promised among requests that are not yet answered |
| A request changes nothing at a device that is out of the show; a spare learns no version that lacks it | Nothing can reach them. A narrower form of the first changed no verdict in 800 nights |
| A retry that an old store reads as another stream stays in doubt; one that is refused across a restart is not pending | The evidence cannot say more |
| `ack` proves a swap only on the outputs that it surely met | The evidence had been misread |
| A controller's file may be the show, or the base of an apply, where no node that holds the show can answer | No copy survives there |
| A switch that the show lacks, or a node that lost its disk, has no time once its keys are retired | That is what retiring a key means. It takes the controller's word for when |
| Bounds: a leader whose sample clock still slews | No verdict uses the count, and a short bound is planted and caught |
| Native rehearsals ask for no lock, and do not hold marked outputs to a sample; a fault counts once the kernel has made it | Software stamps are no sound path. The report says `untested`, and gives the widest echo |
| Swarm nights end with `set-clock`, or run 25 s longer, where two times may be far apart | Nothing before the old end changes, and `status` judges every instant |
| With `--stores` the crew repeats a replacement, and powers a draft's boxes; no file names a stream twice | The laboratory's crew had left the plant unhealed, or written a file that does not load |
| `alignment_test`: an output that has just begun pauses for 275 ms and not 2 ms, and a silent one waits 675 ms | Silence was chosen over an echo, within the 2 s after two times meet. One that sounded throughout still loses nothing |
| A retry is `acknowledged` and not `superseded`; a queued edit is `superseded` and not `refused` | The new words are the true ones |
| The two racks' stopwatch dates periods over 8 s and not 0.125 s | The jitter was its own. On the fake clock, a trim planted 2 samples wrong read 1.96 and failed, against 0.04 |
| `link_test`: the rate after a gap is doubted only if the offset has moved | The first form fails today. It asked for no lock on a link that nothing had moved, which is not promised. The second checks a variance and not the bound |
| Fixtures that follow a new signature, port or group; one more contest against ptp4l; a link that is retried; a test removed that passed on the old code too | No limit changed |
