# Mutes have an age

## The problem

Independent tests found seven ways in which a mute was late, lost, or acted when it should not. Two pulled against each other: a standby had to send mutes
sooner, while a controller that woke had to send fewer. A mute had four ways to a rack, each with its own test of staleness, and none knew when the crew had given it.

## The design

- **One way past the mailbox.** `ControllerApi::mute_ahead` takes every fresh mute, whoever leads. A standby and a leader at long work send it by the same code, `LeaderlessMutes`.
  `MuteBypass` keeps only the check of its id. The leader's own early mutes remain, since they repeat until their entry has run.
- **An age.** It is the client's `age_ms`, plus the time in the socket and in the controller. The rack turns it into a time on its own oscillator.
- **Doubt favours silence.** An age can only be too small, which makes a request look later. That is safe for a mute. An unmute overtakes a mute only if its age is exact,
  and the rack first takes off the message's journey. Within 20 ms, the order of arrival decides.
- **A held mute ends in one of three ways.** Its request runs; or that has ended already, and the leader lifts it; or the leader saves it. Meanwhile it is on the rack's disk.

## Options

| Option | Result |
|---|---|
| The rack supersedes by the order of arrival ([an earlier attempt](../experiments/taken-back-mutes/)) | An earlier unmute that came second ended the crew's last mute. |
| Refuse a mute with a stale ticket | By reading: every ticket is stale once its leader dies, so the needed mutes would go too. |
| Put the age in the operation | By reading: a rack of the last release refuses an operation with an unknown field, so a new controller could not mute it. The age travels with the early mute. |
| Save a held mute under its own id | By reading: the leader knows only the racks that hold it, so a retry would be acknowledged without the others. |
| Ages, as above | On real processes a mute took 20 to 30 ms just after the leader's death, where it took 2 s; and 40 to 60 ms with a dead first controller, where it took 0.8 s. |

## Wrong guesses

`MuteOrder` plays 16 commands against two controllers that die and pause, a store that fills, and a rack that is cut off. Our first design failed 41 of its 400 nights:

- A standby that took over dropped the mutes that it was still delivering.
- The leader's waiting unmutes were one set of outputs, dated by the newest. An old one then lifted a later mute. Each now has its own outputs.
- Saving a held mute waited for a second without unmutes, and the retries of an unmute that was waiting for that very mute put it off for ever.
- A leader that woke dated its messages by when it had read a status, not by when that had come, so its unmutes looked up to a second too old.

## The leader compares too

A rack's dates end with its power, and it has none for a mute that comes with another setting. Independent tests lifted a later mute in both ways.

| Option | Result |
|---|---|
| The rack goes by its receipts' versions after a restart | By reading: it runs a waiting unmute before it has show time, when it cannot compare an age with a version. |
| The leader judges only what the rack has forgotten | By reading: a dead rack counts as in reach for 3 s, and an unmute of those seconds would be left to it. |
| The rack saves its dates | They are on its oscillator, which begins again. A spare would lack them too. |
| **The leader judges every delayed unmute** | Chosen. `LateUnmutes` needs no new field, and works with older racks. |

## What is left

- An unmute that is older than a saved mute of some of its outputs is superseded whole at that rack.
- A rack that restarts forgets its dates, so a delayed mute then outlasts a later unmute.
- In a lockstep rehearsal, clients and the plant have different clocks, so only prompt tries are dated.
- By reading: a delayed request that mutes some outputs and unmutes others is not judged by the leader, and nor is an unmute for a rack of which a new store knows nothing yet. Once that rack has restarted, either can lift a later mute.
