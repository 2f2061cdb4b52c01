# A starting box plays only what nobody knows to be old

## The problem

Six known issues had one shape: a box that had just started lacked a fact, and guessed.

| The box | Guessed that | And so |
|---|---|---|
| had an empty disk, and heard no box that a controller had told | this was a first night | with every disk empty, a muted output played 153,168 samples |
| had an old disk | the disk was current | removed routes played, and mutes and gains were lost |
| had missed a swap | the new stream had yet to come | it played the old source while its neighbours were silent |
| had missed a change of latency, as had its sender | its own was right | it echoed without end |
| sent WAV files, and had missed a jump of show time | there had been none | it played out of step |

Each guess had been narrowed by a notice or a field of its own, and each narrowing left a case.

## What was chosen

**An empty disk is silent** if the show names a controller. That deleted the notice of how long ago a controller had come, the flag that the
media engine set from senders' packets, and the failovers of a blank table. A first night now needs its controller once.

**A missed swap has no old route.** That deleted `missed_swaps` and the leader's list of arrivals. A rack that missed a swap to a dead sender is silent
where its neighbours still play the old source. A swap that is already on its disk keeps its old route.

**An old disk asks the keepers.** [The manual](../docs/design/starting.md) has the rules.

| Question | Options | Chosen, and why |
|---|---|---|
| How a rack asks | Each rack asks each keeper by unicast. Each asks by multicast, for itself. One asks for all, and the answer is the whole record | The last. Unicast needs 1,200 neighbour entries in a keeper of 600 racks, and Linux allows 1,024. A question from each rack is 360,000 deliveries a round. The whole record is 24 datagrams, however many ask |
| Whether keepers speak unasked | Always, or only when asked | When asked, so that a healthy plant carries nothing new |
| What is compared | The stamp alone, or with a digest of the rows that sound | Both. Every attachment and every saved scene raises the stamp, so the stamp alone would silence disks that sound right, and write to the keepers for nothing |
| Which stamp a keeper holds | The highest, or the last that was sent | The last, if the device is attached. Otherwise a keeper from another history would silence a rack at every start. A mirror that is only in a store may only raise it |
| How a foreign keeper is told | By the show's version, or by the table's first session | The first session. Two plants with one file and one key found the same first version |
| When the keepers hear of a latency | At the commit, or once a device has saved it | The second. If the controller dies when only a grandmaster has the version, the racks are all in step, and the first would silence all of them |
| A rack that is running and misses a latency | Save each box's earlier versions, so that a restarted neighbour can vouch for the change. Or fall silent | Silence, and only once a neighbour has shown another latency for 1 s. A disk from an earlier plant has run the same first version, so it could vouch too, and move healthy racks |
| Jumps of a WAV loop | Saved by the keepers, or told only by running senders | The second. Senders do not save a loop's jumps, so after a power cut a keeper's record would stop them all |

Only the chosen options were built. The others were weighed by reading and arithmetic.

## What went wrong on the way

- The first fix for the missed swap cleared the old route output by output. A wide route with one changed output then waited with part of an old
  route under it, and one output had no route to report its silence. The whole route is now cleared.
- A silent rack that is given its mirror used to sound it at once, a round trip ahead of its mailbox. It now waits again. That moved its mute to a turn
  before the first sample, where it was ramped, and the first 10 ms leaked. Levels are now set in the turn in which the silence ends.
- The checker judges the routes that run, and a silent route runs. So it now holds the *sound* to the keepers' knowledge, and a blank table to silence.

## What is left

An old disk plays, marked unconfirmed, while no keeper in reach knows better. Silence there would silence every rack that reboots.
The checker demands silence only in nights with no apply before the start, since an apply may choose other keepers.
