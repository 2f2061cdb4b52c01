# Six random nights with lost disks and other files still fail

**Found by.** The swarm. All are open, in `tests/bugs/rare-nights-lose-sound-or-lock`. Their evidence was read, and no fix was built.

| Seed | What happens | Why it is left |
|---|---|---|
| 51100061 | An amplifier comes on with a foreign disk after keys were retired, while the other amplifiers are off. The controller hears too few nodes to give out keys, so the amplifier waits 1 s and then plays its file. The checker expects it to be confirmed at once. | Giving out keys sooner could give them to [a removed box](bug-S4-removed-box-gets-new-keys.md). Otherwise only a wider allowance would pass it. |
| 51200096 | Controllers start on empty stores with different first files. The one that more nodes run wins, and the checker expects the earlier. | The checker would have to count the nodes that run each file. |
| 51200078 | A receiver plays its own file, unconfirmed, while an empty store waits for another first file. | The checker does not know of that wait. |
| 94000053 | A receiver comes on with an older disk, and no controller answers. That table is from just before an apply, and holds a cue that the apply cut. Its time has passed, so it plays. | The checker allows a stale table only routes that could once have played. The receiver cannot know better. |
| 93000118 | A sender comes on with a foreign disk and a file that was never applied. That file lacks the `was` of a stream that has been removed, so it gives a running stream's uid to a new one of the same name, which plays for 0.9 s. | It is [a reused name](bug-reused-name-between-two-files.md). The file shares a fingerprint with an applied one, and not that of its routes, so it reads as an honest file does. |
| 93000144 | A receiver plays 0.7 s of the wrong content from a sender that has only a file. | The two ends see what they see in 93000118. |
