# A file that renamed a voter gave no lock beside the file before it

**Seen** A box that started from such a file, with no controller in reach, took no quorum from its leader (`swarm --harsh --edits --stores --splits --meet blackout --replay 61500064`).

**Cause** Seats went by name, so the two files had different lists of the same voters.

**Fix** Seats go by `was`, as uids do. A stored show keeps its seats.

**Test** `AVoter.ThatAnotherFileRenamesLeavesEveryoneTheSameSeats`.

**Cost** An older build that starts from such a file, with no controller, has another list.
