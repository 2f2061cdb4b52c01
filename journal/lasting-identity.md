# Lasting identity, and the show as data

## The problem

Groups, SSRCs, addresses and clock identities followed from positions in the show file. `tests/cases/edited-show` adds a
stream and restarts its sender, and the amplifier played the click track in place of its mix. It now plays 17.3 s of its
mix and none of the click track (one run).

## Where an id comes from

| Option | Why, or why not |
|---|---|
| Numbers that the controller hands out | A plant with no controller, or a late one, would be safe but silent after any edit. Not built. |
| A digest of the name, and nothing stored | It cannot survive two renames, and a removed name would get its old id back. |
| **A digest at first, and then what the store says** | Chosen. Files agree without a controller, and the store covers the rest. |

Stenholt's 468 streams in 65,534 groups are expected to collide about twice, so a collision takes the next free group.
Two files can then disagree about that one stream. The SSRC makes this silence, and not the wrong sound.

We kept positions beside the uids, and made them append-only. Making `StreamId` itself the uid is tidier, but about 45
places index a list with it, and outside checkers read positions in the evidence.

The SSRC first held only the uid and the format. A stream that moves to another sender keeps both, so an old sender that
missed the edit would have been played. The sender's uid is now in it too.

## Who holds the show

Sending the whole show to every node grows with the square of the plant, and a node would parse it on its media thread.
So a node gets only its own settings, and sixteen keep the whole as bytes that they never read. A copy travels in chunks
of 8 kB, because control traffic goes ahead of audio. These sizes come from arithmetic: the other design was not built.

Our first thought was to let a controller that restarts with an edited file apply it. But an old file on a standby would
then undo a day's edits, so the store outranks the file.

## What we got wrong

**Clock identities were deciding more than we knew.** Switches came first in the list, and the root first of all, so every
tie in the BMCA fell downhill. With digests, a field switch sometimes served the core at a cold start and got its time
200 ms late: 1 of 100 cold starts of the club had a gap, against 0 of 100 before. Now a switch's identity is below any
host's, and between switches the upper one serves on a tie (`timing::Tie`).

The same change failed `Takeover.CostsTheClubNoLockEvenUnderKernelStamps` on one of its four seeds. Over 120 seeds, one lost
a lock with digests and four with the old order. The tie rule restores the old order, and with it the test's result, so that
test is marginal under either.

**A lost show record could have gutted good tables.** A table that did not fit the controller's file was trimmed and given
the next version, which would outrank the device's whole copy. Such a table now counts as missing.
