# Sharpening the checker

Reviewers had called a dozen allowances too wide, and four listed nights were called false alarms. Each narrowing has a planted fault that the checker before it passed: we ran the new tests on both.

## Narrowed

| Allowance | Was | Now | Planted in |
|---|---|---|---|
| A version waits for the crew's consent | For any request that was not refused, and for a recall or a live save any stream that it cuts | Some table took the request, and a file or a request had routed that stream. We do not follow which routes the scene has, since the model of tables depends on this rule | `test_check_narrowed.py` |
| A mute with no leader | From when it was sent, for ever | From when it can have been delivered, until 1 s after an unmute that must have been. The evidence has no age for these, so an unmute within 5 s of another may be its retry, and ends nothing | `test_check_leaderless.py` |
| An earlier try left a setting out | Even a refused try | Only one that could run | `test_check_narrowed.py` |
| An apply left an unseen edit | Its backup source was not followed | The model keeps who set each backup | `test_check_unusual_applies.py` |
| An old disk is silent | Whether or not a keeper could have told it | Once a keeper or a controller can have reached it | `test_check_narrowed.py` |
| An outcome is unknown | After any lost store | And only if one of that request's receivers was removed | the same |
| A joined gap in the promise check | It could count too many | It must not | `test_promise_rules.py` |
| A real show's sender ends uncleanly | Its last 200 ms, or 1,600 packets of an unknown format | Nothing with one lane, which the segment's header now says. An unknown format's rate comes from its packets' numbers | `test_show_evidence.py` |
| A scene's sample | Unjudged within 0.5 s of any request | Another request explains only outputs that it may touch, and an on-time one only its own sample | `test_check_narrowed.py` |
| `ack` on installed nodes | Paths only | Each switch records what it sends down each device's cable | `test_installed_rehearsal.py` |

The restart that a new uid excuses has two plants now, and both were already caught. A spare under a pending apply was already owed its routes, and has a test.

In night 7730026 the unjudged switches fell from 70 to 11.
Still blind: a receiver that is named as late beside another request, a scene that is retried or near a restart, and arrivals on over 100 installed nodes, whose switches have no time to spare. We did not measure that cost.

**A wrong guess.** We first asked that the store be lost *after* a request was sent, for its outcome to be unknown. In night 570002276 requests that were sent 5 s after the last loss end so, for a removed rack that no leader had heard since. That answer is safe, and may be needless.

## The false alarms

| Night | Found |
|---|---|
| 877000043 | The evidence did not say that a file had other voters. It does now, and such a box is owed no vote until a controller has reached it |
| 320000447 | The crew gave spares their places only while a request waited. It now also does when the plant lacks their votes, so the night must still end locked |
| 7730026 | A level that a table had for no time at all was allowed behind a waiting swap, and not behind a source that was lost in the same turn |
| 900007748 | **No false alarm.** Allowing 1.25 s in place of 1.5 would have passed it. But with that outage shortened to 0.6 s the declaration still lapsed, where the manual says 2 s. The checker's limit stays |
| The promise check | It knows L17's handover while a device is off, and an apply that leaves an edit which its store had lost |

**Not found:** the removal that is blamed after an armed recall, when show time went back. About 480 small nights with that order of events all held, on the checker as it was. `comes_before` compares two samples across such a jump, which is our best guess.

## The swarm's settings

`--wide`, `--many-scenes`, `--wavs`, `--card-inputs` and `--second-sender` are drawn by `--mixed` only from seed 2,000,000,000, since tests name seeds all through the range below.
The sim has no card, so card inputs try only the show's bookkeeping. The second sender's feed always names its sender: with two and none named, silence is right.

## Tests that could not fail

| Test | Found |
|---|---|
| A new leader moves no scene past an armed change | A scene that some rack has played is not moved at all, so the guard was never reached. A new test has a scene that none has played, and fails without the guard |
| A rack that was away takes armed changes in order | Two guards each suffice. With both removed it fails, so it stays |
| The skips of a packet ring and of a switch's spare core | They ask the host now |

Not done: following a stopped control thread to the marks, and other blocking calls in a controller's long work.
The failover's 5 s still depend on the host, since etcd keeps the wall clock while the plant keeps its own. A killed leader took 4.79 s at a load of 100, at nice 15.

## Fresh nights

A few hundred mixed nights ran while the rules settled. The scene's rule first blamed two right nights (711997 and 2100000197), for routes that began before the rack had taken the scene. It now judges a scene beside others only from then on.
Nights 2100000017 and 2100000504 are wrong by the earlier checker too. They are expected failures, and are not traced.
