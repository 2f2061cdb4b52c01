# What a file leaves out

## The problem

An export left out every value that was a default. An apply takes three absent values to mean "keep what the plant has": a stream's card inputs, a route's delay and a feed's sender.
So an export was acknowledged, and another microphone, delay or sender played on. A backup had the same fault for senders, and for whether the crew had named a delay.

## Delays

A route's delay that equalled its device's counted as not named, since nothing recorded that it had been written.

| Option | Result |
|---|---|
| A route that a file adds always sets its delay | Not built. A delay belongs to its output and outlasts a repatch, so a tower's tuned delay would be lost with each new route. |
| Set every named delay at every apply | Not built. Applying the same file again would undo the crew's tuning. |
| **Record that the file names it, and set it when the file begins to name it or changes it** | Chosen. The mark is stored only where the value equals the device's, so other shows and tables keep their bytes. |

`show diff` lists a live delay that such an apply replaces. A show that 0.2.0 stored has no marks, so a delay that a file names on one of its routes [sets nothing](bugs/bug-same-file-resets-a-delay-after-an-upgrade.md).

## Senders

| Option | Result |
|---|---|
| The backup's show names the sender | Not built. Restoring it at once would then be an edit of the show, and a backup must read back as no change. |
| **The backup lists senders apart** | Chosen. A restore names one in the show only if the feed has another, or none that is known. An export always names it. |

Backups keep format 1. Both new fields are at the top level, which earlier builds pass over.

## The test of the kind

`TwinPlants` gives two plants the same random work, with locks, armed changes, scenes, feeds, WAV files and card inputs. One goes through a backup, an export or a sheet, and both get more work.
It compares what the racks' outputs play: the file, card input or sender, with its delay and level. It runs on the model of the control plane, which has no media, so it adds a feed's binding itself.

It found two limits, which stay. An export that gives a removed voter its vote back is refused, with the remedy. And a foreign stream whose name is not UTF-8, which only an old store can hold, spoils a sheet.
