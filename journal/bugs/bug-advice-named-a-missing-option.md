# `record`, `playback` and `label` advised an option that they lacked

**Seen.** With most keepers off they said to use `--switched-off`. So did `stream add`, `stream remove` and `route import`.

**Found by.** An independent test of recording.

**Cause.** The refusal is the apply's, and each command declared its own options.

**Fix.** `ControllerClient::declare_change_of_show()` gives each the option, and their endpoints take `switched_off`.

**Cost.** None, unless it is used: then as for an apply.

**Test.** `test_switched_off.py`.
