# A backup source

## The problem

Two networks protect a stream from everything but its sender. When the main desk died, every array was silent until somebody swapped the routes, which needs a controller.
The second source must fill any packet that the first lacks, and the first still has until its deadline to come.

## Options

Only the last was built. The others lost on paper, so they have no figures.

| Design | Why it lost, or won |
|---|---|
| Treat the backup as a third and fourth leg: the first copy wins | Two desks are never bit-identical. Whichever is nearer would play, and they would alternate with the jitter. |
| Hold the backup's content, and wake just before each deadline | The merge holds no content and has no timer. A wake-up with 200 µs in hand fails at the first stall of a host, a sound card moves the deadline, and the second lane would need it all again. |
| Hand both to the converter as they come; the selected one overwrites | No timer, no copy, and the first source keeps its whole latency. The backup has as much time in hand as any packet. |

On a card, the other source is written by compare-and-swap into empty slots only, so the order of the two lanes does not matter.

Each source is an ordinary route on the same outputs, so tags, foreign streams, two times and the second lane needed nothing new. They learn what the
other has played from the claims that the lanes already share. Coverage is counted in samples, so the two streams may have different packet sizes.

The converter is then given many samples twice, and the evidence must still have one `played` for each. The writer holds such blocks until 100 ms past their
deadline and keeps what sounded (`PrecedenceFilter`). A failover is an ordinary `stopped` and `started`.

## What "20 ms without the first" means

- *20 ms with no arrival* fails over when a sender's host stalls for 25 ms under a latency of 100 ms, though nothing is lost.
- *20 ms fired from the backup* misses a 50 ms outage under that latency, because the first is back before any of it has fired.
- We count the samples that the backup has played since the first last came. At 20 ms the route fails over once their deadline passes, or once the first resumes beyond them.

An outage of both sources counts for nothing. A first source that has never come gets 2 s, or every cold start would be a race between the desks.

The receiver writes a failover into its own table, so it outlasts a restart and reaches the store without a request.
A recall or a delay is acknowledged on the selected source alone. Demanding both would leave every change `pending` just when one desk is dead.

## Stenholt

The plant had a second system desk that mirrors the main one's six streams, as the backup of every route from it. The run was 8 s at 4 ms. The controller lost its power at 5 s, and the main desk at 6.0004 s.

| World | Routes | Packets played | Missed | Failed over |
|---|---|---|---|---|
| sim | 1,740 | 13,018,084 | 0 | 421 routes on 333 devices, on one sample |
| lockstep | 1,740 | 13,037,361 | 0 | the same |
