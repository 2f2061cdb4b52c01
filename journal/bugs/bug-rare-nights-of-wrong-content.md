# Rare nights of wrong content or unreported silence, traced

**Found by.** The swarm. Seven seeds of `tests/bugs/rare-nights-lose-sound-or-lock` had not been traced.

| Seed | Cause | |
|---|---|---|
| 77100235 | [A new stream took a second uid](bug-new-stream-takes-a-second-uid.md). | Mended |
| 77200056 | [A draft won by reporting first](bug-draft-wins-by-reporting-first.md). | Mended |
| 88200084 | [An edit had no date](bug-undated-edit-follows-a-cue.md). | Mended for one leader. This night has two, and no fix is possible |
| 88200038 | The controller dies just before the apply that renames `spare`. The sender starts from a file with no `was`, which gives the name and its only route to a new stream. | The second form of [the reused name](bug-reused-name-between-two-files.md) |
| 77100239 | Two streams swap names, and one is then removed. Both ends have only a file with no `was`, and both authors mean the same stream, which is the one that plays. | The laboratory's fault |
| 77100112 | The route begins with the sender's very first packet, and nothing is lost. | The checker's fault |
| 93100076 | An armed swap to a stream of one channel meets a route that a later patch has made two wide. It rightly does nothing, and is `superseded`. | The checker's fault |

The last three are false alarms. They are left, since each remedy would excuse more than it does now.

- **77100239.** `InventoryBuilder::add_meanings` gives a file's stream a meaning only while the stream that owns its uid is still in the show. The sender's file is from before the removal and gets one.
  The receiver's is from after it and gets none, so its converter expects the removed stream's signal. Once a controller has told it, the same sound counts as intact.
- **77100112.** `Excuses::captured` moves a whole run of captured packets by the two ends' renumbering at the run's end. Here both were renumbered within the sender's first run, by 3 ms in all.
  So the checker has that run begin two packets before the sender's first, and finds no route for those.
- **93100076.** `has_cause` takes a missing route as a cause, and a change that comes after the armed one. It does not take a route that an earlier change has made too wide.

**Fresh seeds.** Of 200 under `--edits --stores --names --splits`, four fail, just as they did before these fixes. 64100111 leaves a request pending. In 64100067 and 64100133 a file with no `was` gives the old name
and all its routes to another stream, which is the reused name again. In 64100059 the laboratory gives a meaning to only one of two like files, since the other was booted before the swap of names.
