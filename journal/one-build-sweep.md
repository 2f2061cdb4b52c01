# False outcomes, restored promises, and the sweep on one build

All of this is model-labelled. Each fix has a test, or a night of the swarm, that failed without it.

## The wrong nights

| Night | Whose | Cause | Now |
|---|---|---|---|
| 766000480 | Product | A rack was off at an armed patch's time. It fired the patch on its return, and then took a delay that had been asked for earlier, which rightly went beneath. Any change of a pending request's outputs superseded it, even one from beneath that altered nothing which it had set | A cue that an edit goes beneath is worked out again, and ends as it would have in order. Its proof waits until the outputs follow that edit |
| A restore beside a mute | Product | A receipt had one set of settings for all of its outputs | Each range of outputs has its own. That field is zero if it equals the whole set, so most receipts have the same bytes as before, and older ones read as they did |
| `check-blames-a-removed-stream` | Checker | The old route under a waiting swap could be silent only while the *leading* version lacked its stream | It may be silent from when the rack's own table takes a version that cuts it |
| 781000888 | Checker | A reset was lost with every copy, its retry made a second version, and a keep joined the two before the outcome. The retry was matched with the first | It is matched with the later one, if that stands |
| 781001479 | Product | An unmute came within 60 ms of a cue. The patch was prepared twice, and the second time the coming route's delay of 1 s counted as that of a lost source. The unmute waited for it, and was rightly `pending` | Only a route that loses a source or changes its delay leaves a tail |
| 781001877 | Checker | An acknowledged apply left a rack's sound alone, but the model then owed an earlier, pending apply too. The rack's mailbox was rightly waiting for a sender | An apply owes only its own change |
| 800000055 | Checker | An emptied store saved scenes, and then heard of a later version that removes one of their streams. It rightly called that a fork | The version is not owed until it is kept. For a live save or a recall, any stream that it cuts counts, which is wider than the product's rule |
| 800000058 | Checker | A thawed rack took a longer latency and then the old one, on one stamp | The usual pause is allowed |
| 790001530 | Checker | A sender renumbered while it sent a picture, and restarted 0.2 s later. The checker looked only before and after | It also looks at the picture's deadline |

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

## The sweeps

Each seed ran once. The first three sweeps were stopped for a later build, and their counts leave out the nights that were under way.

| Options | Build | Seeds from | Nights | Wrong | Late |
|---|---|---|---:|---:|---:|
| `--mixed` | the first fixes, with the retry that waits | 780000000 | about 640 | 0 | 13, of which 11 were that retry |
| `--mixed` | without it | 781000000 | about 2,640 | 3 | 6 |
| `--mixed --two-stores` | the fixes up to 781001877 | 782000000 | about 250 | 0 | 0 |
| `--mixed` | `3bca84e5` with the change of `af77cd8b` | 790000000, 790100000 | about 2,160 of 5,000 | 3 | 3 |
| none | the same | 791000000 | about 1,780 of 5,000 | 0 | 0 |
| `--mixed --two-stores` | the same | 792000000 | 499 of 500 | 0 | 2 |

**No build has yet had the whole sweep without a wrong night.** The last build's three are 790001530, above, and these:

| Night | What is known |
|---|---|
| 790100192 | A feed's route "never played". It reads like 810000065, which `92c1ca7a` mends in the checker. It passes there |
| 790001651 | **Open.** A rack and the store lost their disks together, and the store fetched an earlier version. The rack still played that version's route 2 s after the checker held the later one to be in reach. The store may rightly have called it a fork, because most keepers had not seen it, which the checker does not model. That is a guess |

**Two nights did not end:** 790001335, and 792000499 with `--two-stores`. Each ran for over 100 s on the final code too, where a night takes about 5. Samples of the second's stack were in different nodes, so it is no loop within one turn. Neither is traced, and neither was judged.

The mend of `check-blames-a-removed-stream` at first also excused an apply that removed a route without being told to. An older test with that planted fault caught it, and the excuse is now only for routes that had already been replaced. The last build's sweeps ran with the wider excuse.

We have mended none of the nights that cost only time:

| What was late | Nights |
|---|---|
| A request | 780000093, 781000565, 781002370, 790001318, 790001417, 792000026, 792000068 |
| Sound | 781000550, 781001595 |
| A lock, an election or an alignment | 780000136, 781001031, 781002254, 790000822 |

## The control plane's size

`src/control`, `src/api` and `src/patch_files` were to grow no larger than at `a2dd138d`. These are all their lines, with `src/http`, which was part of `src/api`.

| | `src/control` | `src/api` and `src/http` | `src/patch_files` | All |
|---|---:|---:|---:|---:|
| `a2dd138d` | 22,797 | 10,781 | 2,281 | 35,859 |
| `87c2601c` | 25,929 | 10,958 | 2,348 | 39,235 |

**They have grown by 3,376 lines, or 9.4%.** By the commits' net lines:

| Why | About |
|---|---:|
| Splitting three large classes by job, which added headers and wiring but no behaviour | 1,200 |
| Speed and scale: one sync for an edit, mutes past long work, packed lists, paced gaps | 850 |
| [The eight causes](after-the-eight-causes.md). To wait in place of a guess, a node must know whom it waits for, and say so | 500 |
| Later wrong answers, of which 120 are on this page | 400 |
| Feeds, codes for a reply's reason, and the rest | 400 |
