# One old disk took a new plant back to an old show

**Seen.** A plant was started afresh from a newer file, and patched. Then one rack was switched on with its disk from an earlier night, which had had an apply.
The controller made that copy the show, and dropped acknowledged routes. Amplifiers that lost their places were listed as spares, and played on.

**Found by.** A tester of the clients.

**Cause.** A fork was known only by an apply that the other history lacked, and a first version has had none. And only a box that a spare had replaced was ever told to stop.

**Fix.** A first version that is no longer provisional, and that the other's ancestors do not list, is a history of its own, so the one that most nodes run wins.
That holds too where a new store hears the old disk first. A box with settings from a history that has lost is released once most nodes run the store's.

**Cost.** If the store and most disks are lost together, and those nodes then take a file other than the show's first, a rack that returns later no longer brings its applies back. The `store` alarm says so.
A plant that is started afresh from the very same first file cannot be told from one that lost those disks, and still takes the applies back.

**Test.** `StartedAfresh.*` and `ShowEdits.ABoxThatOnlyAnotherHistoryHadAPlaceForFallsSilent`.

**Open, with no fix possible.** `tests/bugs/same-first-file-takes-old-applies`. An apply removes a stream, and is acknowledged. One rack is switched off, every other disk and the store become empty,
and those nodes start from the first file. The crew patches that stream, which is acknowledged too, and the rack returns.

The disks may have been emptied for a fresh start, or lost. These are not two nights that look alike, but the very same events, and only the crew's intent differs. A mark of its own founding in each
first version would not help, since a store that was lost would draw a new one too. After a fresh start the patch must stay. After a loss the apply must, since the rack has its last copy. The two
contradict each other, so any rule loses one of them on one of the nights. The one that is kept loses only the routes that do not fit the apply, and raises the `store` alarm. The other would lose every apply.
