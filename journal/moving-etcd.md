# When all three members of etcd move, the one that is furthest on starts alone

etcd keeps each member's address in its data, and only a quorum can change one. If one member keeps its address, the others reach it, and they correct their own entries.
If all three move, as at a new venue, each calls addresses at which nobody listens.

| Option | Result |
|---|---|
| `deploy` refuses, and the crew restores a backup | Loses the log and all since the backup, and the crew may have none |
| Fixed names, through a private `/etc/hosts` | Needs a mount namespace, which a start without systemd lacks, and a migration that has the same problem |
| The first machine starts alone | Loses what the other two acknowledged while it was off. The test stops that one first |
| Compare revisions by `/members/hashKV`, at the peer port | Built first. Debian's 3.4.23 does not have that path |
| Compare revisions by `/metrics` | Chosen. With no quorum etcd serves nothing at its clients' port, so the member is restarted with its metrics there, and no third port need be opened |

Each member waits until it has read all three revisions twice, 2 s apart, with no change. The highest wins, and then the first in the list, so all choose the same one.
It starts with `--force-new-cluster`. The others see a quorum that does not list them, set their data aside as `member.before`, and join as empty members do.

It needs all three, though two would hold all that was acknowledged, because two different pairs could choose two winners.
It never starts alone while another member has a quorum. It gives that one its new address instead.

`--force-new-cluster` drops the log's entries beyond the recorded commit, and etcd records a commit only with the next entry. So after any power cut the last write is dropped from the log, however old it is.
The first design missed that. The database still has the write, so the member now takes a snapshot first, and [those that join get the database](bugs/bug-etcd-members-differed-after-one-started-alone.md).
A write that is not yet in any database is lost. That takes a power cut at all three within about 100 ms of it, and the controller treats it as a store that has gone back.
