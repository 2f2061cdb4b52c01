# Thirty nights with the wrong sound, traced

These are nights of the swarm that [mixed-nights-traced.md](mixed-nights-traced.md) left, as they ran at `e5dcdfcc`. We laid each rack's records beside the controllers', and where needed beside the checker's model.
The causes are model-labelled. A mended night passed once its fix was in. The causes of the open ones were read from the evidence and the code, and no patch has confirmed them.

611000238, 611000211 and 570002244 pass. We do not know whether their causes were mended.

## The product's, mended

| Seed | Cause |
|---|---|
| 553000133 | [A new leader never gave a rack its key](bugs/bug-new-leader-gave-a-rack-no-key.md) |
| 580002148 | [A standby kept the show on a retired key](bugs/bug-standby-kept-the-show-on-a-retired-key.md). We first took this for an old store's rightful wait for its keepers |
| 580000539 | [An apply gave way to an earlier cue](bugs/bug-apply-gave-way-to-an-earlier-cue.md). A rack that is merely off does not show it, as the leader carries its time forward |
| 880100221 | [Two routes overlapped by 3 ms](bugs/bug-two-routes-overlapped-as-a-box-changed-places.md) |
| 580002319 | [A wait named an undescribed stream](bugs/bug-wait-named-an-undescribed-stream.md) |

## The checker's, mended

| Seeds | Cause |
|---|---|
| 581001534, 560007133 | An apply dropped the file's route. The model ended every route under a waiting swap of that output, though the one that sounded was the crew's |
| 570002276 | A retry made the version that changed the latency. The checker passed over retries, and judged by the apply before it |

## The product's, open

| Seeds | Cause |
|---|---|
| 581001599, 580000450, 880100029, 580001594 | A version waits in the mailbox behind recalls that are 200 ms apart. A starting rack is silent for up to a second, and a running one while its table has a stream's old form. The gaps are reported. To let the version pass would change the order of requests |
| 570002170, 580002574 | An apply with `--switched-off` is held back for 1.2 s after the boxes return, in case the store is old. The checker allows 1 s. One rack began 275 ms late, and one kept its file's route for 18 ms |
| 541000218 | A rack missed the version that raised the show's latency and gave it its own. It followed its sender for 226 ms, as no sender tells a device's own latency |
| 570000086 | A rack that had missed two changes of latency began just before it learnt the second, and did not mark those samples. We did not trace this again |
| 560008978 | The rack said `provisional-time` 192 ms before it had a sample clock, and counts its wait from the clock |

## The checker's, open

| Seeds | Cause |
|---|---|
| 581000169 | An old store ran an ancestor of an acknowledged version until `show keep`, and patched a stream which that had removed. It probably took the version for a fork, as it had patched that stream since. The evidence cannot say so, and the model drops the edit |
| 553000713 | Two stores took one request within 2 ms, and read its stream's name differently. The model takes the try of the store that had no show |
| 570000292 | One store had acknowledged a mute that the other still held. The rack lost its disk, and the second store rightly muted it early |
| 553000199 | The rack was on a fork when the latency changed, and switched with the `keep`. The judge of latency does not count a fork as out of touch |
| 580000377 | The controller was on a time 837 s ahead, so the rack changed its latency at once. The checker looks for two times only among devices |
| 580002796 | A rack of the first show was removed, and added again under a name that no box has. The checker takes every such node to know its box |
| 581001509 | A restore's retry was answered for a node that had since been added again. The model holds the new node to it |
| 581001276 | A box was released at a latency of 200 ms. The checker asks for a gap report of stamps that would have fired after that |
| 570000188 | A rack's first version changed a route 201 ms before a scene. The checker probably takes that for the scene's switch |
| 541000303 | Another show's controller delayed a route, and the excuse for that does not cover a stretch that began before the box joined that show. A patch confirmed this, and was left out for want of a test. The night also fails later: an unmute rose while 17 ms of the same stream's earlier form were still sounding. Whose fault that is, is not settled |
