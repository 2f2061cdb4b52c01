# Nine nights with a changed outcome, and three attempts that failed

We printed each try of the request, with its reason, beside the faults and the racks' steps. The causes are model-labelled.

| Seed | Cause | Whose |
|---|---|---|
| 570002460 | One store had a rack's `superseded` receipt. The rack's disk was lost, and the other store ran the retry there and acknowledged it | [The product's, mended](bugs/bug-two-stores-gave-one-retry-two-outcomes.md) |
| 580002022, 553000425 | One store told a refusal. The other had noted that an earlier try may have run, and so said `superseded` | The same |
| 580001437 | Two racks took a withdrawal and lost their disks. The second store refused the retry, and the first still had their receipts | The same |
| 580002162 | The store went back just after it had acknowledged a retry. A rack was removed before it was heard again | The same |
| 550006425 | A retried recall had no part at one rack. The store and that rack's disk were lost, and the rack had joined the scene since | The same |
| 570000233 | A retry ran before the keepers, who had its refusal, were read | [The product's, mended](bugs/bug-refused-save-took-effect.md) |
| 581000709 | The checker owed a restore's version the labels of a retry that came 7 s after that version was made | The checker's, mended. The night's old evidence now passes |
| 580000871 | A rack was added again under another uid, and the show was reset. A save's retry then reported the old receipt, and the checker owed the new table that scene. Nothing was lost | The checker's, not mended. `keep_promise` looks for the new uid only since the retry |

## What was tried, and not kept

| Bug | Attempt | How it failed |
|---|---|---|
| `apply-after-a-lost-store-forks` | A leader takes no apply until it has heard every keeper, or the crew names it as off | The case passed. But nothing in reach shows that the disks went back, so every new leader must wait. One dead keeper then stops every apply after a restart, where most keepers are promised to do. `ALostStore.EndsARecallOnceTheCrewHasFollowedItsAdviceOnADeadRack` failed |
| `lost-store-leaves-a-sheet-half-done` | The edit's id follows from the sheet's alone. A look-up that finds only the edit at the keepers says `superseded` | The case passed, with two new wrong answers. A sheet that had been acknowledged read `superseded` after a lost store, and a half-done one read `superseded` and was then acknowledged when sent again. A true fix keeps the patch with the keepers, which is a new stored format |
| `undated-edit-undoes-a-later-cue` | An inherited edit with no date goes underneath every armed change in the table | The case passed, and an edit made after the cue was lost in its place: `AnEditThatNoLeaderCouldDate.OutlastsARecallThatCameBefore`. Nothing that is stored says when the edit came |

Nothing was tried for an apply that orders edits by show time at a receiver that it had not heard, and it has no test.
