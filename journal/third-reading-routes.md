# A third reading of the fixes to routes, media and the checker

The second readers' own fixes were read by somebody else, who also ran 115 scripted nights in the sim, on this build and on the round's first.

## Mended

| | Seen and cause | Fix and test | Cost |
|---|---|---|---|
| **Wrong sound** (`--edits --stores --names --splits --copies --latency --keys --armed`, 73300013; the round's first build too) | A file gave a name to a third stream, and kept every `was`. It gave that stream the second's uid, so a box with only that file played the second. | The uid follows from how many things have had the name. `plant.ShowEdits.AFileThatGivesANameToAThirdStreamDoesNotPlayTheSecondForIt` | A show that an earlier build founded on such a file has the old uid. A box with only the file is silent on that stream until it hears a controller. Nodes' uids follow the same rule, which was not tried. |
| **An unreported gap** (88200038) | A route waited 48 ms for its stream and was removed, and the power went 1 ms later. No sweep notices a route that has not begun. | The removal notices it. `media.Patch.ARouteThatIsRemovedWhileItWaitsNoticesWhatIsTooRecentToSettle` | None |

A file that also drops the first stream reads as an honest one does, and belongs to `reused-name-plays-the-wrong-stream`. That is by reading alone.

## The fixes

| Commit | Tried | Verdict |
|---|---|---|
| 5c9a0bd, latency notices | 27 nights: three files at each end, beside a neighbour that is stale, late or restarted | Held, with no echo. The first build echoed in 18. |
| 002a54f, withdrawals and refused applies | 42 nights around the cue's time, or with a dead box, on kept, old and empty stores | Held |
| 6d39d19, a removed box | 30 nights, in which the box returns or never does | Held |
| c991660, undo of armed changes | 12 nights that lose the store during a narrowing apply | Held |
| 3dec4a4, an overruled version | 4 nights that cut its holders off again | Held. Requests waited for the cut to end. |
| c09a2ef, 95a9ac0, 19020de, 1151a28, 8a0adcf, b67c8a4, 58ed6a5 | Only read, and met by the swarm | Nothing found |
| 2fac561, 112445f, 1f0c07f, 6900238, edd6deb, 411e4b3, 0e9dbc2, ceba284 | Only read | Nothing found |

Three of about 350 fresh swarm nights left a request pending: 73200016 (`--edits --names --latency`), in which a replacement names a box that has gone, as in `request-stays-pending`,
and 73300008 and 73300140 (all the options above), which were not traced. All are listed in that case. 73200009 breaks `status` on the first build too.

## Changes to tests and to the checker

All of these were only read. No violation was planted beyond those in their own tests.

| Commit | Verdict |
|---|---|
| 78fa336 | Sound. The two nights now give a consent that the product asks for, and expect the same. |
| bba5a98 | As strict. The crew sends its replacement sooner, and nothing is judged differently. |
| 73b71aa | Laxer in two narrow places, rightly, and each test plants what is still caught. It made some nights take minutes to judge, until b728847. |
| b728847 | The same verdicts. Seeds 73300035 and 73300052, which had not ended after 20 s, were run and take 3 s. |
| 391340c, f6deb00 | Stricter. |
| aca13d1 | As strict: the same faults and assertion. |
| 09ec498 | Read in part, without `audit/seating`, so no verdict. |
