# Postponing a version's sample

## The problem

A change of latency, `record` and `playback` name a sample in a version of the show. It is chosen before the version is revised, planned, committed and queued for every receiver.
[A lead that grows with the plant](edits-at-scale.md#a-versions-sample) cannot pass 2 s, and on a busy host ten sites needed over 4.

## Options

| Option | |
|---|---|
| Choose it last, just before the write | Not built. The commit and the queueing still follow, and they are half of the work |
| A new field in the register, written once the version is queued | Not built. One version's id would stand for two sets of settings. After a lost store, senders could keep different samples for good. Every reader of the document would need the field too |
| Send the boxes the version, and then a release | Not built. A box that missed the release, or restarts, has a command with no sample. It needs a new format on every disk |
| **Check the sample as the settings are about to go. If it is too near, commit a child version with a later one** | No new format, and small plants never do it. An id still stands for one document |

The child has the same plant, so it is neither planned nor compiled. It is queued for the receivers only after its settings have gone.
What is left between the choice and the boxes is to copy and pack the show, one commit, and the copies. That still grows with the plant, but it is checked again, up to three times.
After that, or after 20 s, or without enough keepers, the boxes are told late rather than never.
So they are if two round trips to a box would use up the lead. At first it was postponed then too, and an edit on a network with a second of jitter took over 10 s and was still late.

Only the leader that wrote a version postpones it, since only it knows that no box has been told. If it dies meanwhile, the next may send the first sample late and then the second. The boxes and the reply still end on the same one.

## Wrong guess

That the existing pause in other work would cover the postponement. It ran from a turn's stale time, so it had often ended, and a survey of 2 s came between. The pause now lasts until the sample has gone out.

We also left the sample out of a `pending` reply until it was final. The checker reads it there, and so may a client, so it is named as before.

The round trip was at first taken from copies too. Those leave amid the long work, so it could seem to be seconds. That is the likely cause of one late run at a load of 250 on 32 cores, whose logs were not kept. Only a keeper's write is timed now, and no test tells the two apart.

## What it costs

[The figures](../docs/lab/scale.md#large-edits) show `record stop` taking 1.3 s longer than a label at ten sites, even on a quiet host. That is probably one postponement, whose version is queued for every receiver again before the reply.
The aim of 0.5 s for either is missed. It needs labels and the transport out of the versions. At one site both take some 60 ms more than in 9bf917a0, which is not traced.
