# No two parts can both say locked

Model-labelled.

## The problem

Two majorities overlap only if both are of one list, and each vote is one box's. Two kinds of show broke that.

| Show | Night | Both halves locked |
|---|---|---|
| An apply had added voters | One half restarts on disks from before the apply | In 7 seeds of 40. In none when the apply added no voter |
| Over 16 voters, whose holders were not kept | A copy of a voter, behind transparent switches | Always |

## Options

New shows are simple: an apply adds no voter, and a real show begins with at most 16. Stored shows needed more.

| Option | Result |
|---|---|
| An alarm only | The false lock stays |
| A quorum also needs most of the first voters ([tried](clock-nights.md#stricter-quorums)) | A plant whose first grandmaster was retired has no leader with a quorum, and so no confirmed time |
| A quorum leaves room for one copy ([tried](clock-nights.md#stricter-quorums)) | Two copies still lock both halves |
| Never lock in such a show | Safe, but a whole and healthy plant can be sure |
| **Lead by the usual majority, and say locked only with most of the deciding voters too** | Chosen |

The deciding voters are the first voters, and of those the first 16, whose holders are now kept. Every version of the show has them, so all sure quorums overlap,
whatever the number of copies. The leader's doubt travels in a flag that the Announce already had. While a sure quorum is within its lease,
a later one that is not sure confirms nothing, so one late ballot costs no lock, and no lock outlasts the sure quorum's warrant.

An added seat no longer bears on safety. So its admission went, and with it the controller's copy of those seats and the relay through every box's report.

**Cost.** Such a show can say holdover with a true majority: 9 of 17 is not enough if only 8 are among the first 16.
A rehearsal whose switches are all ours keeps the plain majority, since those show where each box is. Otherwise the test suite, where every device votes,
would have depended on the names of its racks.

## The leader

The leader of a part in doubt used to say locked, as it is in step with its own time. A device can be the leader, and then has outputs. It now says holdover too.

## What is left

`show reset` gives a show other voters, so an island that is wholly from before it can lock by the old ones. Every byte there is a healthy night's: see [look-alikes](look-alikes.md).
