# Messages gave advice that could not be followed

**Seen.** `show diff` advised two commands that both refuse a show file. Four messages said to run a command and left out what it needs. The help of `show reset` and `show keep` called them stand-ins of the rig. With its controller dead, `status` said that no plant was running, and to start a rehearsal. Errors of the command line spoke of "the body".

**Found by.** An independent test, and then the first test below.

**Cause.** Nothing compared a message with the command that it names. `status` fell back on the rig's socket, as no other command does.

**Fix.** The messages are corrected, and the fallback is deleted.

**Test.** `test_every_command_that_a_message_says_to_run_is_whole`, `test_only_a_stand_in_is_called_one`, `test_a_diff_does_not_advise_giving_the_show_file_to_a_command_that_refuses_it`, and `test_a_desk_and_an_amplifier_alone_play_and_serve_the_console`.
