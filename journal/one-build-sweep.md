# False outcomes, restored promises, and the sweep on one build

All of this is model-labelled. Each fix has a test that failed without it.

## The wrong nights

| Night | Whose | Cause | Now |
|---|---|---|---|
| 766000480 | Product | A rack was off at an armed patch's time. It fired the patch on its return, and then took a delay that had been asked for earlier, which rightly went beneath. Any change of a pending request's outputs superseded it, even one from beneath that altered nothing which it had set | A cue that an edit goes beneath is worked out again, and ends as it would have in order. Its proof waits until the outputs follow that edit |
| A restore beside a mute | Product | A receipt had one set of settings for all of its outputs | Each range of outputs has its own. That field is zero if it equals the whole set, so most receipts have the same bytes as before, and older ones read as they did |
| `check-blames-a-removed-stream` | Checker | The old route under a waiting swap could be silent only while the *leading* version lacked its stream | It may be silent from when the rack's own table takes a version that cuts it |
| 781000888 | Checker | A reset was lost with every copy, its retry made a second version, and a keep joined the two before the outcome. The retry was matched with the first | It is matched with the later one, if that stands |
| 781001479 | Product | An unmute came within 60 ms of a cue. The patch was prepared twice, and the second time the coming route's delay of 1 s counted as that of a lost source. The unmute waited for it, and was rightly `pending` | Only a route that loses a source or changes its delay leaves a tail |

We had expected 766000480 to be the checker's, like most before it. A wider allowance there would have hidden a real false outcome.

## Three promises that had become limits

**A mute that passes long work and is then refused (NL9, against D26).** Restored.

| Why it could be refused | Now |
|---|---|
| The log had lost its id, which a rack or the register still knew | It waits. Long work alters no table, so the waiting thread can read the receipts |
| Its id was that of the work itself, or another request took its id first | It waits in the first case. In the second the other request does |
| The apply that it passed removed or renamed a receiver, or it is invalid in a way that only the intake sees | It ends as `superseded`, which the register keeps, and stays in force like any unsaved mute |

We first meant to mark such a mute as a half-done step, as a restore's are. But that would also have turned a refusal that the keepers remember into `superseded`, which changes a final outcome.

The swarm now has `--mutes-ahead`, which `--mixed` draws in three nights of ten. It found nothing wrong with these mutes.

**A reset that is acknowledged without a rack that is named as off (NL30, against D43).** Restored, by deleting the exception from the product and the checker.
Such a reset acts at once, and stays `pending` until the device is on, as any other apply that touches it does.

**A retry that is `superseded` though it had been acknowledged (NL31, against D29).** Not restored.
The store has been lost, and the rack has been removed and cannot be heard, so neither copy of the outcome can be read. A request that was acknowledged then looks exactly like one that never reached a dead rack.

| Option | Result |
|---|---|
| [Give no outcome until the rack is heard](../experiments/retry-waits-for-a-removed-rack/) | Built. In 11 of about 640 mixed nights a request never ended, and the crew had no remedy but to revive a removed box. That breaks D28, and the documented way to end a wait for a dead box |
| Let the removal copy the rack's receipts to the keepers | Not built. A rack has 4,224 and the register 1,024, and a dead rack's receipts cannot be had from a store that has lost them |
| Have the keepers save every outcome | Not built. Every edit would wait for most keepers |
| **Answer `superseded`, and say that an earlier try may have run** | Kept. `a2dd138d` did so and said so. No night has yet shown the changed outcome. Only a client that has had no outcome is told this, and the rack no longer plays |
