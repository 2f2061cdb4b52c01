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

**Open.** `tests/bugs/same-first-file-takes-old-applies`. To let most nodes win there too would lose an acknowledged apply that only a few disks still have, so that was not tried.
A first version would need a mark of its own founding, which every store made from one file now shares on purpose.
