# A restore with no mute step

## The problem

A restore [muted, applied and patched](restore-in-steps.md), each once the step before was acknowledged. A stream kept its SSRC when it got another file, so all safety rested on that mute.
Independent tests found five ways in which it failed, and three more were known.

- The mute came before any check of the later steps. A refusal then left the PA silent.
- One cut cable or one full disk kept the mute from being acknowledged, though it had acted.
- A sender that was off came back with the later file, after the mute had been lifted: 26 dB too loud.
- A rack that the leader had not heard was muted whole, for 1.9 s in one run.

## Options

| | Result |
|---|---|
| Keep the mute, and check everything first | Not built. It mends the refusal only. The cable, the disk and the unheard rack each need another exception, and a sender that is off needs a new record at the keepers. |
| Put the file's name into the SSRC | Not built. Every plain apply of a new file would cut its routes, stored shows would change their SSRCs, and the saved file would still play on today's routes. |
| **The restore gives the stream a new birth** | Chosen. It keeps its uid and groups. Each table cuts its routes as it takes the version, and the SSRC changes. So an old sender and a new rack, or a new sender and an old rack, are silent together. |

The mute step is in [experiments](../experiments/restore-mute-step/). In the sim, a stream that got its sender back was silent for 291 ms with it, and for 198 ms without it.
With it went `is_restoring`, in tables, levels, the recorder and the checker, and the waits for senders.

## When is it acknowledged?

The apply now silences outputs, so the patch must not wait for it to be acknowledged: one full disk would hold the PA silent. It goes as soon as the leader runs the version.

| | Result |
|---|---|
| The call says `pending` until its apply has ended | Not built. The log and `GET /requests` would say `acknowledged`, and a second try has no apply of its own. |
| Wait for every open apply | Not built. One old apply that waits for a dead sender would hold every restore for ever. |
| **The leader keeps a restore's patch pending until boxes in reach have saved the show, and removed racks are silent** | Chosen. It needs no client, and no stored field. |

## What is checked first

The apply carries one route of each stream that the patch will give each rack, so its own check of the links covers the patch. A preview runs the same checks, which costs it one compilation of the show.
A refused apply has changed nothing.

## A stream that the restore removes

Its outputs were [silent until the patch](bugs/bug-restore-cuts-a-later-stream-early.md). Removing it in a last step would need a client after the outcome.
Instead, if such a stream is playing, the saved patch is first sent under the running show's names, for the outputs whose sources exist already. That also takes away a foreign route that has a saved stream's group.
The same patch goes first if the saved links or latency may be too small for the later routes, and the apply then waits until the racks have given up that room.
Such a restore sends its scenes twice, and takes one more switch, of about 200 ms.

## Wrong guesses

- "A new birth is enough." To a table, the file's routes of a stream that is born again are new routes, and it would have played them at today's level. The restore now marks those receivers, as it does for any route of the file that it brings back.
- "Always send the preview's digest, and a mute that comes early is safe." The command reads a large file before it asks for the preview, and a mute in that time is in the digest. The command now notes the log's last order before it opens the file.

## What it costs

- An armed change that uses the stream ends, where it used to survive.
- Other makers' receivers see a new SSRC, on the same groups.
- A restore that stops between its steps leaves those outputs without routes, and not muted. Running it again mends both alike.
- If the saved sender is off, the outputs are silent until it returns. The restore used to stop before it changed anything.
