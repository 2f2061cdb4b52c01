# A device inside somebody else's program

**The problem.** A maker could link to nothing, a camera could send only the test picture, and a long WAV was read whole before it played.

| The interface | |
|---|---|
| Callbacks on the lanes' threads | Not built. Either lane may make a call, twice for one packet, and a slow callback would cost other streams their sound. |
| The program as a sound card, with periods | Not built. It is resampled unless it keeps to show time, so it would not be bit-exact. |
| **Rings addressed by show time** | Chosen. The program never runs on a lane. It costs one copy each way, and 2 MiB for each output. |

The library parses the options of `corvane device` and calls the same `run_node()`. `corvane device` does not go through the C header, since a second
link would only add a library to each rack. Its recorder uses the same rings as a program does.

A ring of pictures reserves 4 GiB of addresses and touches what its format needs. Allocating when a route starts would have lost that route's first pictures.

## Playback and takes

They need one sample for every box, and must outlive a restart. So they are a few fields of the show, changed by an apply, and the control plane needed nothing new.
The cost is that a command needs most keepers. It is timed 0.7 s ahead, and its acknowledgement does not say that every box heard by then.

A file is cached by blocks of the file, not by show time, so a seek overwrites nothing that a lane may be reading.

## What failed

- The first test of lip-sync read timestamps from `identity`'s messages, and failed on a busy host. gst-launch reads those late, and printed 441 for 432 pictures. It now reads `gdppay`'s framing.

## Not built

96 kHz streams, and finding streams by mDNS and RTSP.
