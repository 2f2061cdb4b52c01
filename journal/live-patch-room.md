# Room for what is patched live

The rig sized each cable's ring for the show file's routes, with 128 KiB to spare. A 720p stream in bursts, patched live to a
screen that the file left empty, lost 43,180 datagrams and 13,024 packets of picture in one second, in lockstep. Now it loses none.

| Option | Verdict, by arithmetic |
|---|---|
| Size and touch every ring for its link's rate | 15 MB for each direction of a 1 Gb/s link at 100 ms, and the festival has over 2,400 of those |
| The same, untouched until used | A frozen reader would fill it with seconds of stale frames, and have to read them all |
| **Untouched, and usable only for the latency and 20 ms of traffic** | Chosen |

| Other buffers | |
|---|---|
| The rig's sockets | Had the same fault. Their limit now counts the show's widest stream on each output. It is a limit, and takes no memory |
| Evidence rings | Had it too, and have an untouched reserve of the same kind |
| Frame pools | Grow when they must. That allocates once on the media path, and loses nothing |
| The native packet ring and sockets | Never depended on the routes: at least 8,192 frames, and 32 MiB |

Only the cable's ring was seen to overflow. The sockets and the evidence rings were enlarged by reading, and they do not
foresee a stream that is wider than any in the show that the rig started with.
