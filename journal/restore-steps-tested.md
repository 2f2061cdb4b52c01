# Restores, new leaders and applies, tested by another reader

A model that wrote none of [the steps](restore-in-steps.md), [the waits](waiting-to-catch-up.md) or
[the order of applies](replace-only-what-was-seen.md) tried to break them. The verdicts are model-labelled.

## What was found

**A restore patched a show that was no longer its own.** It stopped after its apply, somebody applied a file with another WAV,
and it was sent again under its id. It gave that WAV the saved levels, lifted its mutes and said `acknowledged`. It asked only whether its apply had ever been made.

| Option | Result |
|---|---|
| Mute and apply again | The ids of those steps are used up, and it would undo the later apply unasked |
| Stop only if a stream's sound differs | Names that have changed places would still be patched wrongly, and a listed change would not be made |
| **End as `superseded` if a later version differs from the backup** | Chosen. The mutes stay and are listed. A `playback` or `record` command is no difference, but a label is |

A call that meets a later version cannot tell whether that differs, so it waits and answers 503. The next call can.

**The API page's first example answered 503 for good** after a restart with one rack off, since it had an id and no ticket. It now has no id.

## What costs time, and stays

- The console cannot name a box as off. After a restart beside a dead keeper, its labels and applies wait until one command has named that keeper.
  Its restore of a changed stream stops at the mute step beside an unheard rack, with the other racks muted.
- With a store that is lost during a restore, and a rack off, the retry stops at its patch even with `--switched-off`. Its mutes are listed, and a new id ends them.
- After a lost store, a sheet or a gain that includes an unheard rack waits for it, for fear of a lock. A restore, a recall and a mute do not.

## What held

| Tried | On |
|---|---|
| 3,000 random restores, with restarts, lost stores, cuts, freezes, and the crew's mutes, gains and locks. None was loud, lifted a later mute, left one unlisted or stuck. In 30 a mute was put off, each under a name that the rack did not have yet | the control model |
| The controller killed at the mute and at the apply, with a rack off, and its store kept or lost | processes |
| Commands, OSC, NMOS and requests with no id, after a restart with a rack off | processes |
| Applies before and after patches, recalls and an armed recall at a rack that is off, with the store kept or lost | processes |
| Stores and backups of `a2dd138d`, with a restore pending or half done | processes |
| 48 nights from 640700000, with `--edits --ranges --backups --outputs --restores` | the swarm |

Two clients at once, the console in a browser and the recorded sound of a restore were not tried.
