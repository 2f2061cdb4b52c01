# Who decides what is heard

A route that replaces another stream waits for its own, and the old route plays on meanwhile. The table saves that *outgoing* route, and backups and restarts go by it.
Four bugs showed that the table and the sound could differ, with no fault. The switcher struck an outgoing route from the table when it patched its successor. But it patches a cue 60 ms before the table fires it, and the table then worked the outgoing routes out again.

## Options

| Option | Result |
|---|---|
| Judge a cue for each output, and no more | Mends the case that was found. By reading, a cue that changes the backup of a route which is on its backup leaves the same stale route |
| Let the switcher patch again after every cue | Not built. If the new stream died in those 60 ms, the old route would come back |
| Follow the table again whenever the two differ | Not built. It hides the next such bug, and no test could reach it |
| **The switcher decides, and the table records** | Chosen, with the first. Once its cues have fired, the table takes the switcher's outgoing routes, and asserts that it has exactly the routes that were patched |

Until then only the takeovers are recorded. Otherwise a swap could be acknowledged while its old route was still saved.

## Levels

An unmute must wait for the old source to end. Holding it in memory mends the case, but a restart then sounds the old source. An outgoing route already stored its output's settings, unused, so those are now its ceiling. That needed no new field.
We considered dropping the old route of a muted output, which would let the unmute be acknowledged at once. That does not work for a gain, where the old source is audible.

## A request that reaches a rack late

A lock that was accepted before a cue's sample can reach the rack after it. It could go on top of the cue, which avoids a second switch. But racks that got it in time would then differ, and the log would give the wrong order.
So it still goes beneath, and the cue's receipt is opened again. The test plays 24 pairs of an armed change and a request, once in order and once late, and demands the same reply and sound. On the released build 14 pairs differed.

## The test of the whole kind

`WhatIsHeard` does 60 random steps on four outputs: patches, backups, locks, levels, scenes, armed changes, failovers, senders that stop, and restarts. After each it compares the disk and the listing with what plays.
The released build fails at its fourth seed. This one passed 1,500.

## Wrong guesses

- We took four failing tests for stale object files. In fact the code that predicts which outputs a request will set marked every edit as cut, so as to need no stream, and a cut edit now sets nothing.
- The checker's first rule allowed a held level only if the table had had it for some time. In nights 1500003065 and 84100031 a rack took a gain, a swap and another gain in one turn.
- The first test of late applies had the rack as a keeper. The apply then committed after the sample, and rightly came second.
