# Seeds of the swarm that fail (W0)

**Seen.** 66 seeds failed, most for causes that have pages of their own here.

**Fix.** 63 of them now pass. Not each was traced to the change that mended it, and a seed can pass because its night has changed.

**Open.** 555000305 breaks `election`, and 103130398 leaves a request pending. At least one of them passed on a build in between.
They are listed, with the seeds that have failed since, in three cases of `tests/bugs`:
`reused-name-plays-the-wrong-stream`, `request-stays-pending` and `rare-nights-lose-sound-or-lock`.
102130011 and three more [have been mended](bug-new-receiver-waited-for-a-renumbering.md).

**Cost.** None.

**Open.** One more, under `--edits --keys --stores --names --latency`, is in `rare-nights-lose-sound-or-lock` and is not traced. Seed 641000263 passes since [new keys go out after an apply](bug-keys-withheld-for-good.md).
In 640000119 an amplifier that has only another file has no route on an output where the checker wants one.
