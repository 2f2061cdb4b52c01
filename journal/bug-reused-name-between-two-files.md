# A reused name still plays the wrong stream where both ends have that name

**Seen.** Five nights in 60 of `swarm --edits --keys --names --latency` played the wrong content, while one end of a route has only a file and no controller.

**Cause.** A file that has `mix` and `support`, and no `was`, can come from two histories. Either `support` was added, or `mix` was renamed `support` and a new `mix` was added.
The files are the same, so a node that has only that file sends the same packets in both. A receiver that last heard of `mix` alone should play in the first, and not in the second.

**Open.** No node can tell the two apart, and no fix was built. Two are left to try. A receiver could be silent whenever a sender with only a file has a stream that it does not know,
which would also silence an honest newer file. Or an apply that reuses a name could demand an `id`, which would not help where the file was never applied.

**Test.** `tests/bugs/reused-name-plays-the-wrong-stream`. **Cost.** None.
