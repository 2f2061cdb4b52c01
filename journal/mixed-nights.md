# Nights with all the options at once

Fixed lists of options try few of their combinations. `swarm --mixed` lets each seed draw its own. Each failing night was traced through its evidence and the checker's model. The causes are model-labelled.

## Batches

Fresh seeds, each run once. Any change to control or timing changes what happens in a night, so a seed shows its failure only near that commit.

| Options | First seed | Nights | Failed | Build |
|---|---:|---:|---:|---|
| `--mixed` | 550000000 | 628 | 5 | `c2322106`. Seven more kept the checker busy until we stopped it. They pass |
| `--mixed` | 550001000 | 1,500 | 12 | the same, with the first mends of the checker |
| `--mixed` | 550003000 | 1,500 | 17 | about `4787bb9b` |
| none | 551000000 | 5,000 | 9 | just before `27d938d7`. Seven pass since the checker follows a rack with no table on an older disk |
| `--mixed` | 550005000 | 1,500 | 28 | `6ce19a49`, which had the wrong turn below |
| none | 552000000 | 10,000 | 1 | shortly before `21460584`. 552002887 is an echo of 242 µs, not traced |
| `--mixed` | 553000000 | 900 | 12 | the same, nearly |

## The product's bugs

| Seeds | What happened |
|---|---|
| 310001912 | [An apply was acknowledged at a removed rack that played on](bugs/bug-apply-was-acknowledged-at-a-removed-rack.md) |
| 780200148, 550003535 | [An apply did not wait for a route's first source](bugs/bug-apply-did-not-wait-for-the-first-source.md) |
| 903000098, 903000181 | The checker's mistake, which led to [the same one in the table](bugs/bug-removed-output-came-back-with-its-level.md) |
| 6400162, 41800017, 310001651, 550000083, 550001597, 550002197 | [A version behind scenes kept a starting rack silent](bugs/bug-label-kept-a-starting-rack-silent.md). 8700595, 550003463 and 550003669 pass too, perhaps by chance |
| 550006119 | [A muted tail sounded](bugs/bug-muted-tail-sounded-on-an-output-added-again.md) |
| 550005123, 550005131, 550005191, 550005204 | [A wrong turn](bugs/bug-starting-rack-played-every-missed-scene.md) made racks wait through a leader's roll call |

## The checker's, mended

| Seeds | Cause |
|---|---|
| 903000064, 903000264, 903000402, 901000483, 901001097, 902000019, 5114, 5228, 5265, 550000070 | A version removed an output. The model forgot its level a millisecond before its route stopped |
| 903000107, 903000119, 901000030, 901000685, 901002012, 770300266 | A version removed the backup of a route that played on under a swap |
| 770400397, 780300115, 550003460, 550004035, 550004178, 550004436 | Two tries of a request gave a name different meanings, and the model took the wrong one. It now goes by the operation's date |
| 550005158, 550005284, 5540070 | A rack with no table withholds its backup too. Five more with that complaint passed with the mend |
| 310002587, 550006128 | A rack with a version and no table goes by that version's file |
| 903000039, 320001396 | No witness knows when a stream began that no file foresaw |
| 903000225, 780300246 | The store keeps no table of a node that has been removed and added again |
| 901000517, 550002394 | An acknowledgement came after its rack had lost its disk, and then the store was lost too |
| 550005347, and by its evidence 550003174 | A change ran, every copy of it was lost, and its retry was refused |
| 553000174 | A gain was refused, both copies of that were lost, and an old store ran it |
| 780200055 | The box's word that a version gave way was taken for a request from before the apply |
| 550001627 | A later apply's `--switched-off` ends the waits of earlier ones |
| 550003244 | A mute with a lost store's ticket is only looked up |
| 770200389, 550002070 | "Wrong content" by a file that had lost a `was`. In one the outputs took 105 ms to follow the table. In the other both ends had such files, which agreed |
| 550000281 and six more | The checker worked out the same times for each version, apply and node |

## Open

| Seeds | Cause |
|---|---|
| 550000072 | **Two stores.** One committed an apply and died. The other refused the retry, and that became the outcome, though the version had run |
| 901000728 | An apply had reached some keepers when the store was lost. The next leader acknowledged a patch of a stream that it removed, and then completed it. **The route was lost** |
| 903000042 | After an older store, a retried recall was acknowledged without a rack whose entry of the earlier try was still armed. It switched 190 ms later |
| 550006425 | A recall was acknowledged with no part at one rack. The store and that rack's disk were lost, and a late retry was `superseded` |
| 550001632 | A box was started with another show's file, and then joined a show founded afresh. It kept its old table, and took no version until the fork ended, probably as that had a higher number |
| 550006023 | The checker's: a gain rose in the very turn in which its route's later end was made ready |
| 5520062 | The checker's: a rack followed its sender to an apply's latency, on the right sample |
| 5160 | The checker's, probably: a box took a new place after a reset |
| 550004497 | The swarm drew a file that moves a cable |
| 551001441 | A route lost 343 packets after its rack was renumbered by 178 ms |

[Most of the worst kinds were traced later](mixed-nights-traced.md). 550001106 and 550003710 had passed by then, and 553000263 was not looked at.
In 553000425 a polarity was undone as a fork between two stores ended.
The rest were reported silences, echoes of 21 to 30 µs, lost locks and requests that stayed pending. 550001273 was a false lock, which has a page of its own.

## Ten thousand more

`--mixed` from 560000000, at `8059e3f0`, each run once: 62 failed, and none by a false lock. Those about routes, levels, packets and gaps are [traced](mixed-nights-traced.md).

| First complaint | Seeds |
|---|---|
| A route that nobody asked for | 560001345, 560004415, 560005721, 560006080, 560006215, 560006394, 560007133, 560007299, 560007615, 560007618, 560007934, 560008624, 560009942 |
| Packets owed | 560000124, 560002114, 560004287, 560006122, 560006455, 560006617, 560008084, 560008281, 560009057, 560009788 |
| Acknowledged too soon, or out of step | 560000028, 560004410, 560004384, 560004461, 560006172, 560006266, 560006403, 560008211, 560008876 |
| Still pending | 560000277, 560004551, 560005314, 560005613, 560007073, 560007890, 560008976, 560009021 |
| An echo, a missing lock or time, or a bad draw | 560000252, 560002462, 560004326, 560005896, 560007154, 560008244, 560008989 |
| A level unlike its table | 560000702, 560003964, 560004246, 560005484, 560005605 |
| An unreported gap | 560000362, 560001478, 560006221, 560008978 |
| A backup that was not selected | 560001978, 560002360, 560002473, 560006398 |
| A changed outcome | 560001801, 560004872 |
