# Four more rare nights, traced

**Found by.** The swarm.

| Seed | Cause | |
|---|---|---|
| 99100050 | [A late copy of a recall ran at a new receiver](bug-forgotten-recall-runs-at-a-new-rack.md). | Mended |
| 99200029 | An older disk fires an armed swap on the route that it has, and not on the one that later edits made. | The checker's fault, as in [94000053](bug-rare-nights-after-lost-disks.md) |
| 99200052 | A receiver waits its 1 s for a controller that is in reach, but has a draft and cannot fetch the show. | The checker's fault, and akin to [51200078](bug-rare-nights-after-lost-disks.md) |
| 44100099 | An armed removal overtakes two changes that wait for later samples. | The checker's fault |

The last three are in `tests/bugs/rare-nights-lose-sound-or-lock`. In each the plant does what the documents say. The checker was not changed, so no remedy has confirmed these causes.

- **99200029.** At 27.8 s the table of `amp-2` has a delay of 538 samples, and a swap that is armed for 29.6 s. The delay is changed to 1,856 before the swap fires. At 32.1 s the box comes on with the disk of 27.8 s,
  while the leader restarts three times. After its wait it plays that table, unconfirmed, and the swap's time has passed. So it has the new channel with the old delay for 0.36 s, until a controller answers.
  `Intent::stale_at` allows an older disk only the routes that could once have played, and this one never could. The receiver cannot know of the later edit.
- **99200052.** The controller starts on an empty store with a draft, and gives that to one amplifier. It restarts at 6.7 s. At 7.1 s it hears of the plant's own first file from `amp-1`, and from then on it gives
  no node anything. It gets that show only at 9.2 s, when the other nodes are back in reach. `amp-5` has come on at 6.8 s with no settings, so it waits 1 s from its show time and plays its file at 8.1 s.
  The checker excuses that wait only where a store has lost an apply (`store_without_show`, `store_without_pending_show`), and here none had been accepted.
- **44100099.** One route feeds outputs 1 and 2. A patch that replaces output 2 waits for its sample, and a recall waits behind it. A removal of "the route on output 2" is then armed for a sample before both,
  and rightly takes both outputs. `Intent::let_cues_overtake` moves a cue past only one waiting change. So the checker has the patch split the route first, and expects output 1 to play on.
