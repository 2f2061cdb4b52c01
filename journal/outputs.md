# Mute, gain, locks and tone

A crew could silence an output only by removing its route. That loses the patch, leaves up to 6 s of delayed sound to play out,
and waits for the store and for every earlier request.

## Where a level is applied

| Option | Why not, or why |
|---|---|
| In `Playout`, as a block is handed over (not built) | A delayed output is handed its samples up to 6 s early, so Stenholt's towers would sound for up to 452 ms after a mute. Both lanes and both sources of a route would have to agree on each ramp. |
| **In the converter, as a sample fires** | The delay plays no part, and an unmute finds the ring full. Neither lane runs any of it, so a stalled lane cannot hold up a mute. |

Control passes a card's thread two atomic words for each output. `media::OutputStage` does the arithmetic, there and for `--listen`.
At 0 dB it touches no sample. `played` keeps its meaning, and `level` and `tone` records say what became of it.

## How a mute overtakes

A setting is an edit in the receiver's table, so it has receipts, mirrors, retries and spares like a route. That path waits, by design:
for the store, for 200 ms behind a recall, and for 150 ms behind an unproved edit.

To run a mute out of turn would break the order of the log, on which retries rest. So its entry keeps its place, and the leader also sends an
`EarlyMutes` message at once. That changes no table: it silences the outputs until the entry's receipt exists.

- An unmute takes back a mute that has not run. Otherwise a full disk would leave the PA muted.
- An unmute never overtakes anything else. "Mute, recall, unmute" must not let the old patch be heard.
- If the leader dies first, the outputs stay silent until 3 s after the next has attached them. A client that still waits has sent it again by then.

| `output mute '*'` | |
|---|---|
| Stenholt in the sim, from the request until the last of 8,640 outputs has the mute | 0.1 ms, on both networks and with the red core off |
| then, to the next whole millisecond, and the ramp | up to 11 ms |
| the leader's own work, which the sim does not count: 480 receivers of 18 outputs, 5 requests, processor time on a busy host | 17 to 21 ms |

The first row is `test_stenholt_is_silent_within_100_ms`. Stenholt has not been muted on the wall clock.

## Locks

A lock is checked wherever edits are run, so the leader's drafts, armed cues and withdrawals all see it with no code of their own.
It does not stop a mute: one locked feed would otherwise refuse `mute '*'` as a whole.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| An unlock need wait only for a recall that sets its outputs. | A unit test. A recall does not set locked outputs, so the unlock went first and the recall then changed them. | A lock or unlock waits for any earlier recall. |
| A tone can be timed from its entry's date. | The swarm. A leader without show time left it undated, the next dated it afresh, and it sounded seconds late. | A tone is `unavailable` until the leader knows the time. |
| A tone that the table took has sounded. | The swarm, in 7 of 150 nights: the device was not playing yet. In another, a stop came in the same turn. | Both are `superseded`. |
| Only a later setting overtakes a setting. | The swarm: an apply removed the output first. | That supersedes it too. |
