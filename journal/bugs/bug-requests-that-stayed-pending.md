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

In 56002081 and 73200016 a late apply names a spare that has gone. [Refusing it](bug-old-file-gives-a-place-to-a-dead-box.md) was tried, and undone.

**Open.** In 405200016, 405900052, 73300008 and 73300140 the crew's files arrive out of order. A node is removed and added again, and its spare was named before that or in between.
The node then waits for the box of its own name, which is dead, and nobody asks for the spare again. `pending` is the true answer, and `box replace` ends it.
Giving such a node its former spare was considered and not built: removing a node is how a stolen box is shut out. 73300140 now takes another course and passes, which is no fix.
The case is `request-stays-pending`.

**Traced later.** 56002081 passes since a file [takes no place from a running box](bug-ignored-box-line-undoes-a-replacement.md) for one that has gone. In the three that had not been traced, `pending` is true as well:

- In 7710013 the sim's crew replaces a node before the apply that adds it has been taken. Its file then changes nothing and is acknowledged, where `box replace` would be refused, so it does not ask again.
- In 7710037 two changes are armed for a time. A blackout then takes show time back by minutes, and they wait for that time. `withdraw` ends them.
- In 7710125 about 25 recalls have waited for unheard receivers. They switch in turn, 207 ms apart, and the night ends before the last three.

51100120 and 51100150 are like 7710013. The crew asks to replace a node seconds before any controller takes the apply that adds it. The night ends with the spare listed as a stranger, and the node waiting for its first box.

**One more cause, mended.** In 77200109 a controller with an empty store had a file with a receiver that the plant never had, and a scene was saved for it. Once the show was fetched, the save waited for the receipts of that
"removed" receiver, which had no place and so was never heard. The swarm found it. Requests now end at once at a receiver that only the controller's own file had
(`ShowEdits.ASaveEndsAtAReceiverThatOnlyTheFileOfAControllerWithAnEmptyStoreHad`). 88100008 passes after changes that were not aimed at it, and was not traced.

In each of the nine nights that are left, the reasons that the controller gives at the end were read. Each is true: a node has no box, a stream has no sender, or a cue waits for its sample.
Any last word there would be false, or would be said before a box that may return has saved it.
