# The console misled in eleven small ways

**Found by** independent tests of the console. Each had an expected failure but the last, and is now a test in `test_console_answers.py` or `test_true_answers.py`.

| Seen | Cause | Fix |
|---|---|---|
| Undo of a recall left its delays | It remembered routes, but an output with none has a delay too | It remembers the outputs |
| Undo declined after any label | It compared the show's version | It compares the names, in the order of their births |
| The header named an undone scene | The log could not tell an undo from another patch | The undo's id names the recall. A new field would have changed the stored log |
| A recall was only "acknowledged" though it left a locked output | Receivers decide that, and do not report it | The console names the outputs that were locked as it sent the recall |
| A typed gain hid the real one | The box kept the text | It is marked "not sent", beside the real gain. Clearing it on a blur would lose it in browsers that do not focus a button |
| A double click on Mute unmuted | Buttons that toggle were exempt from the guard | Those of outputs are not |
| The search found no label | It matched receivers only, and the API's `find` looked only within `limit` | It falls back on `find`, which looks at all outputs. *Mute these* then names the rows shown |
| A scene named `..` got "that path takes GET" | The browser reads it as a folder | It is refused plainly |
| `30min` was refused | The unit was `m` | Both are read |
| A preview both left and removed a route | Two lists were made apart | Removals are left out of the other |
| No backup could be downloaded while a rack was unheard | It lacked `--unconfirmed` | A second button appears after the refusal |

**Cost.** A recall from the console first reads the list of outputs.
