# Programs, takes and files kept the old show time

**Seen.** A box rode out a blackout, after which show time was some seconds further on. Its program's `corvane_now()` was wrong by as much, and its takes held another stretch than was asked for. Its WAV files obeyed `playback` late.

**Found by.** An independent test of takes and the library.

**Cause.** The box had been renumbered: show time is its sample count plus a renumbering. All three parts took the count for show time.

**Fix.** `native::SampleMap` converts between the two, and the clock gives it to the program's ports and to the files. Rings and packets stay on the count. A recorder places each command in the count as soon as it hears of it, and begins a new part at a jump, so that every file's stamp is true. `corvane_time_jumps()` lets a program, or a pipeline's clock, run on through a jump.

Files that are sounding keep their old map until the next command. To move them at once was tried first, but nothing may be heard when a whole plant is renumbered. They do move at once if the last command came while the sender had another time. To move them also after a loss of carrier was tried, and parted two decks of which only one had lost it.

**Cost.** One more atomic load for each packet of a file. A sender that restarts after a jump is out of step with those that played through it, until the next command.

**Test.** `TakeSchedule.*`, `OldCommands.GoByShowTimeAtADeviceThatWasRenumbered`, and `test_a_recorder_a_sender_and_a_program_that_ride_out_a_blackout_take_up_the_new_show_time`.
