# Labels, sheets and restores

A crew could not label a channel, load a patch sheet or go back to a backup. A copied store was overruled by the racks, and an applied export
said "makes no change" while the wrong patch played.

## Where labels live

| Option | For | Against |
|---|---|---|
| In each device's table | needs no keepers; an import is one request | a stream that changes sender loses them, a box that is off cannot be labelled, and a file's `labels` need a second path |
| **In the show** | follows renames and spares, and reaches JACK and SAP with the node's settings | each command is a version: 96 ms on Stenholt in the sim. A sheet with labels takes two steps |

Only the second was built. An apply merges three ways, as it does for routes: the crew's label stays unless the file has a new one for that place.

## A restore is an apply and then a patch

The patch is an ordinary one that also replaces each receiver's shares, so receipts, retries, admission and the checker's model all serve it.
It names every output, and not only those that differ, so that a receiver which is off gets the right thing later.

The apply keeps the *running* file's routes. With the saved file's routes it would play a third patch for a moment. With the saved live patch as its
routes, the crew's own file would later drop those without asking.

A retry must not edit the show again after somebody has changed a label. So the patch is first sent *held*: a retry is answered, and a first try does not start.

### What was wrong at first

- The API refused a bad row by itself, and saved nothing. Under the same id the sheet ran once the output was unlocked, and a "refused" import could leave its labels in.
  A check of recorded clients found it in 6 nights of 10. The keepers now save that refusal, and `superseded` follows from two saved records.
- Each receiver refused a restore that changed an armed scene. The leader's draft had fired the cue and some receivers had not, so a scene was left with one share of three. Only the leader asks now.
- The checker counted a lost first step as pending for ever (`swarm --restores --replay 23`), though another restore had made it needless and its client had an answer.
- The checker cut "every output" down to a number when a version of the show came before the cue, and then ignored that edit.
- A retry whose edit of the show was refused was told so before every receiver had been heard, though one might have taken the patch. It now goes the way of a bad row.
- Undo in the console sent a route's labels back as part of an edit.

Labels make versions common, and so make one known fault likelier: a receiver that boots is silent for up to 1 s while a version waits behind recalls
(`swarm --backups --armed --outputs --restores --replay 3042`).
With `--restores --edits --names --latency --own-latencies --keys`, seeds 4009, 4063 and 4067 of the 80 from 4000 fail, and are not traced. No restore makes a version in the first or the last.
In 4063 a receiver's version waits behind a queue of cues. Seed 3070 of the other set loses 2 packets as a route on its backup source is realigned, with no restore near.

## Sheets

libcsv reads the cells, iconv the text, and utf8proc folds it for searches. The headings decide the separator, so nothing is guessed from the rows.
Windows' own code pages are refused, since nothing in the file says which it is. Of 62 ways of saving or mistyping one sheet, none was misread.
One was refused though it meant the same, with `1E+00` for an output.

An output with no row stays as it is: a sheet for the wedges must not silence the PA. A row that is given another source often keeps the old source's `channel label`,
which would relabel the new one, so that cell is passed over.

## Time on Stenholt

In the sim, where computing is free, a restore after 200 wrong edits, a label and a deleted scene is acknowledged in 355 ms, with no gap. A plain patch on one sample takes 275 ms.

So the rest is the controller's computing. `bench/backups --lockstep --narrow --runs 1` has a label on every output and 30 scenes, which is a backup of 3.8 MB.
The host was heavily loaded, so only processor time is given. In lockstep that includes the controller's ordinary work for as long as the slow plant takes.

| Controller's processor time, ms | Before, one run | After, two runs |
|---|---:|---:|
| export | 40 | 40, 90 |
| backup | 170 | 260, 240 |
| an import's preview | 230 | 240, 230 |
| a restore's preview | 690 | 570, 690 |
| import, with its preview | 4,300 | 3,890, 4,520 |
| restore, with its preview | 10,460 | 6,940, 8,500 |

The worst gap was the restore. The client sends the whole file again every 300 ms, and each time it was decoded, planned and compared with every scene, listed on the
controller's own thread. Now the last plan is kept, and only a preview lists scenes. The two changes were measured together, and not alternately with the old build.
In the profile, what is left is mostly the alarms' regular survey. Taking in such a restore is still one long turn of the controller, which other requests wait for.
The label, the import and the restore took about 1.3 s of such turns between them. It has not been timed on a quiet machine.
