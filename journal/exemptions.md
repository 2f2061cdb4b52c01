# One table of exemptions, and one judge in Python

**The problem.** The checker excused things in about fifty places, and a report did not say which it had used. [Two](test-review-3.md) [readers](promise-check-8.md)
found six excuses that were wider than their reasons, and could find that only by reading. Beside it stood two judges in Python, with two commands, two forms of verdict, and two sets of rules for clocks.

## Exemptions

| Option | Result |
|---|---|
| Judge each run again with one exemption off, and count the new violations | Not built. It is exact, but takes 52 passes, and a Stenholt night's check is already long. |
| Count how long each allowance was open | Not built. A path relearns for 0.5 s after every power-up, and mostly loses nothing, so it would say nothing of the product. |
| Count what would otherwise have been a violation, where the judge lets it pass | Chosen. |

A gap is counted once, under the first row of the table that covers it. Where each network has its own reason, the later row takes it.
Five rows count what was left unjudged, and not what was wrong: `unknown-latency`, `unknown-voters`, `crowded-switch`, `added-or-removed-device` and `earlier-table`. So does `unknown-route` in part.
The models' tolerances are not counted: which paths are sound, the time to slew, either order of two requests near a cue, and the dating of outside faults.

On 17 kept nights, `report.json` was the same before and after, but for the new field. The first counts showed that **`crowded-switch` is the widest in use**:
on nights with many clients, 41 to 98 switches went unjudged to the sample.

| Narrowed | Was | Is |
|---|---|---|
| An outcome may change | the store and any node lost their disks | the store and one of that request's receivers did |
| A swap or a delay may find its outputs silent | any | only an armed one, or one for a whole route |
| A revert may be superseded | any route of the receiver failed over | one on its own outputs did |
| An armed `backup` may be superseded | always | only if some route that it may have found does not fit it |
| A recall is not judged at a device | it had no routes | it also had no outputs, under some version of the show |
| A restore may be heard at the quieter level | any output, while the restore was pending | only where the source may change, and until it has played out |

Four have a planted violation, which the old checker passes. The swap's and the recall's have none.

## The judge in Python

There is one command, one verdict under the promises' numbers, one rule by which a write replaces another, and one set of rules for clocks, which is the union of the two.
Whole shows gained the checks of bounds and of islands. Small plants gained `align` by the clocks, the slew of switches and grandmasters, and a check of `corvane check`'s figures.
Small plants admit the documents' limits, and whole shows never did, so that stayed.

**Two readers of sound remain.** One follows each packet of any show, and knows no edits. The other reads each sample of one small plant, through edits and two times.
To merge them is to write the C++ model of versions a second time.

Old and new gave the same findings, word for word, on ten forged copies of one night (1,871 findings), and admitted the same on six honest nights, but for more ordered steps now that grandmasters are judged.
