# Requests stayed pending after every fault had ended

**Seen.** Eight random nights ended with a request that had no last word.

**Cause.** There were three.

- In 405000184 a removed node and a present one had one name, and the present one was renamed. The log renamed both, so the removed one's outcome matched nothing.
- In 169, 940600168 and 103130398 no controller had the request any more, and it had been refused. The checker passed over a refusal that followed another, and
  counted the `pending` of a deposed leader that was saving one.
- In the other four, the request truly waits for a node that has no box.

**Fix.** The log renames by each operation's ticket. The checker takes every refusal as the end of the tries before it.

**Test.** `ShowEdits.ARequestEndsAtARemovedReceiverWhoseNameIsGivenToAnotherAndChangedAtOnce`.

**Cost.** None.

**Checked.** An independent reader traced two more. 404400785 lost an acknowledged `box replace` [to an apply made by consent](bug-consent-undoes-a-later-version.md), which is mended.
In 404900126 the replacement is saved in the store and by two nodes, while the third is off. Within three seconds all three of those disks are wiped, so nothing can bring it back.
With `--splits`, one night in 40 stayed pending because of the sim's crew: it held a replacement back behind an earlier apply, whose retry waited for the dead box.
It now waits only for applies that the show lacks.

**Open.** In 405200016 files are applied out of order, so a replaced node is removed and added again without its spare. In 405900052 a sender is silent, with several boxes unplaced.
The case is `request-stays-pending`.
