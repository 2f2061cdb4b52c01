# Show and scenario files

## The problem

The festival has 666 nodes, 1,268 links, 469 streams and 1,740 routes. Written out one by one it is 34,000 lines, which
nobody can check. Yet other programs must be able to generate a show, and the standard scenarios must run on shows that
we have never seen.

## One grammar, of which the listed form is the plain case

| Option | Why not, or why |
|---|---|
| A script that generates the listed form | The script becomes the real show file, and errors would name lines that nobody wrote. Not built. |
| Two grammars, compact and listed | Two readers to keep equal. Not built. |
| **One grammar in which any name may be many** | A block of one is the listed form. Chosen. |

Three rules were enough: braces make names, references are dealt evenly in order, and other lists are taken in turn.
The last is what makes a block uneven (`channels = [8, 8, 4, 8, 2, 1]`) without any randomness in the file.

Time in `load_show`, in a fresh process, three runs each on a busy machine:

| Show | Lines | Load | Peak memory of the process |
|---|---|---|---|
| club | 191 | 0.7 to 0.9 ms | 5.5 MiB |
| Stenholt | 519 | 3.8 to 3.9 ms | 6.2 MiB |
| Stenholt, listed | 33,997 | 25 to 27 ms | 13 MiB |
| 6,000 devices and 18,400 routes | 10 | 22 to 25 ms | 13 MiB |
| the same, listed | 335,743 | 290 to 302 ms | 79 MiB |

So expanding is cheaper than parsing the expansion. The rig at first handed each node the listed form, which at
Stenholt cost some 17 core-seconds before the start. It now hands over [a snapshot](rig-full-size.md#starting).

**A wrong guess.** We numbered links in the order in which the blocks made them, and thought that listing a show kept its
ids. It did not: a block made all its red links and then all its blue, while the listed form alternates. The launcher
and its nodes would have disagreed about which cable a fault was on. Comparing the plans of a compact and a listed show
found it. Links are now numbered by their lower node.

## Unknown keys, without a schema

A table remembers which keys were asked for, and any other is an error that suggests the nearest. There is no list of
keys to fall out of step with the reader, and `share` on a `cut` is refused though it is sound on a `loss`. The readers
throw, and `load.cpp` turns that into a `Result`: returning one from every read would have tripled each line.

## Scenarios for any show

"Blue is 2 ms late" first suggests delaying blue's uplinks. A path crosses between none and nine of those, so the skew
would depend on the show. Every path crosses exactly one sender's cable, so bad-night puts its timed faults there, and
keeps uplinks for loss, where adding up is realistic.

A role that nobody has is no error, since a show need not have a camera. A name that matches nothing is. A test checks
that every standard event finds a target on every standard show, so that none is silently skipped.

## Stenholt's link rates

The mean load is tiny: no link is over 7% full. But every sender fires on the same millisecond, and 3.5 ms leaves 0.5 ms
for six hops. A desk's 500 Mb/s fits a 1G port, where its burst alone would take all of that 0.5 ms. With desks on 10G,
most leaves on 25G and the core on 100G, `plan` bounds the slowest route's queueing at 0.22 ms, and that route ends on
the concourse's 100M cabling.
