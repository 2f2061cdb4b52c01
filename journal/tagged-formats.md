# Tagged formats

## The problem

Messages and records were their structs' members, one after the other. The header's version had never changed, so a build
with one more member dropped another's messages without a word, and could not read its disks.

## How to use Protocol Buffers

| Option | |
|---|---|
| Generated classes throughout | Every file would include their headers, and lose the typed times. Not built. |
| Conversions written by hand | Two more lines for each of some 200 fields, and a forgotten one is silent. Not built. |
| Our own encoder, with a member's position as its tag | No library, but moving a member changes the format. Not built. |
| **Generated classes in one file, matched to the structs by name** | One line in the schema and one word in a list. A count of each struct's members makes a forgotten one a compile error. |

Unknown fields are skipped, except in a route table. Skipping there has two bad endings. If the table's digest leaves the field
out, an old device reports that it plays a table that it does not. If the digest takes it in, the two ends disagree for ever.
So such a table is refused, and the request stays pending. A zero adds no bytes, so this happens only once the new field is used.

The old stores are refused and not migrated. Their routes name streams by position in a file that the store does not hold, which
is the very fault that lasting ids removed.

## What it broke

Tags make a large table longer, and a test in which a table of 2,048 routes crosses under 50% loss then failed. The weakness was
old: the controller backed off to 400 ms although pieces of the answer were arriving, and the device makes a new status every
second, whose pieces start again from none. It now repeats at 20 ms while an answer lacks pieces. Time for an empty store to
fetch that table, over 100 seeds:

| | Median | 90% | Worst | Over 5 s |
|---|---|---|---|---|
| Positional | 0.3 s | 1.9 s | 9.1 s | 4 |
| Tagged | 0.5 s | 6.7 s | 14.2 s | 11 |
| **Tagged, with no back-off while pieces arrive** | 0.2 s | 1.0 s | 1.4 s | 0 |

## A flipped bit

A device's disk was read up to its first bad record, and then cut there. A test that flips a bit in each byte in turn failed at
byte 0, with an empty disk and no message.

| Option | |
|---|---|
| Skip the record, and read on | Loses that record. If it is the last, nothing tells it from a torn write, and it is the one that matters. |
| Try each bit against the checksum | Mends one bit, and nothing worse. |
| **Write each record twice in one append, and read on past both if need be** | No damage to one copy loses anything. It doubles a write of about a kilobyte, with the same one sync. |

Reading on made a new danger: a failed write could leave its second copy beyond a later, shorter record, to be replayed after it.
The file is now cut back after a failure.

## A rolling upgrade

The second build is the same objects with the schema compiled again, less three fields. All 36 nodes of the club were restarted
in turn, 2 s apart, in lockstep at 4 ms, with an edit every 700 ms. Of 2,921,772 packets played and 12,135 lost, none was
avoidable, and all 100 edits were acknowledged. A sender that was dark for 200 ms cost its routes about 425 ms (in the sim).

**A wrong guess** was that a gap's record says when it happened. Records of like gaps are joined, and written up to 4 s later.
The test now uses the packets' own times.
