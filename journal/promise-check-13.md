# Promise check 13

Model-labelled. An independent record of clients and sound on the new ways of running: the installed nodes on `corvane switch`, and deployed machines joined by trunks.
**It found three wrong answers, all older than those ways of running, and they are mended.** The host's load was 100 to 400 on 32 cores, so the latencies were 100 to 400 ms.

## What broke

| What was seen | Cause | Now |
|---|---|---|
| A grandmaster obeyed `take-over` again, 38 s later (D19) | The store had been lost and the clock had restarted, and it knew its old orders only in memory. The rig's launcher remembers them itself, which hid this | A clock keeps the ids of its last 64 orders on its disk |
| An NMOS activation played channel 4 of a stream, where channels 1 to 4 were asked for (D22) | A receiver keeps the crew's channels of the stream that it has. The leader had an old store and had not heard the rack, so it took them from a route that was gone | The activation is 503, or waits, until the leader has heard that rack |
| An unmute came 100 ms before a backup source had played out | The rack failed over after it had patched an armed revert, so no patch ever selected the backup, and the revert seemed to take nothing away. The unmute must come within a latency of the revert, so short latencies seldom meet this | Each patch notes the table's failovers first |

The checker wrote these three mends, and nobody else has read them. Each has a test that failed without it.

For the order we also considered a ticket, as requests have. That changes every client, and the disk covers the same cases as it does for a route: one copy must survive.
For the activation we could have waited only when the store has proved old. An earlier copy from the same life never proves that, as with [locks](six-last-guesses.md#a-lock-at-an-unheard-rack).
We first took the unmute for a false alarm, and then blamed a recall. Only a revert, in the sim, showed it.

## What else was traced

| What was seen | Cause |
|---|---|
| `corvane check` blamed a silent output | A false alarm. An apply had removed its stream, and an old store led the earlier show for 136 ms. It is the known issue `check-blames-a-removed-stream` |
| Every device said `holdover` for 0.1 s after a handover | The new leader had run for 1.4 s, and two devices were off (L17) |
| Behind transparent switches, locks were lost for 1.2 s with no fault | Probably the host: it held the switches up for tens of milliseconds, and they drop a Sync that has waited 3 ms. A calm night of 40 s kept every promise |
| A device's process ended as it started | It was given a file that had lost the name on its box, and refused that. The rig plays such a night. The check no longer draws it on installed nodes |
| No node heard the controller next morning | `up --installed` wrote the key file of `--key` over a controller's, which `change-keys` had changed. The check now changes the crew's file, and copies it |
