# A preview wrote over the show file

**Seen.** `restore --extract-show show.toml --preview` wrote the file.

**Found by.** An independent test.

**Cause.** The extraction never looked at `--preview`.

**Fix.** The two options are refused together.

**Test.** `test_the_sample_backup_alone_is_enough_for_a_blank_plant`.

**Cost.** None.
