# Files, takes and programs, when the show or its time changes

Each was found by reading or in one rehearsal, and each now has a test.

| Seen | Cause | Choice | Not chosen |
|---|---|---|---|
| 2 ms of noise as an apply removed a WAV stream | A lane hears of the files before it hears of the senders, and a stream with no file fell through to the laboratory's test signal. By reading, a rack sent silence then, or with a sound card left the packets out. | A stream that the settings lack has no source. | To tell the lanes in the other order moves the fault to streams that are added. |
| Files sounded again after show time had gone back | The commands were taken as outdated only while they were over 4 s ahead. | Each sender remembers that they are, until the next command. | A stop written by the controller would be a version that nobody asked for, and needs a controller. |
| `record start` was acknowledged with no recorder | The controller did not know of recorders. | Each box reports whether it is one. | |
| A take heard a mute 0.1 s early | Levels had no time, and a reader took the latest. | Each change has its sample, in a queue of 256 for each output. Beyond that, the latest holds at once. | To apply levels as packets come would leave a delayed output loud for up to 6 s. |
| GStreamer stood still after a step back | A pipeline's clock may not go back, so it waited for the old time. | The clock is show time less its jumps, which the library tells. | To find them against the machine's clock misses those under 20 ms, and misplaces the sound after the others. |
| The audio sink failed on a long buffer | A device takes sound only 0.5 s ahead. | It sends pieces of 0.1 s. | |

**Left.** A sender that restarts after time has come round to an old `play` again cannot know that it is old, and plays as `playback status` says.
The steps are tested against a stand-in for the library, and only with sound.
