# A command followed a standby's redirection back to that standby

**Seen.** Through tunnels, the address in the redirection led to the standby itself. The leader, second in `--controller`, was never asked.

**Found by.** A reviewer of the fix for [a leader that was never asked](bug-command-never-asked-the-named-leader.md).

**Cause.** A redirection was always followed, and only a failure moved the turn.

**Fix.** The second redirection in a row moves the turn. Its address joins those that take turns.

**Cost.** A leader that is two redirections away may be asked a few tries later.

**Test.** `test_a_command_asks_every_controller_that_it_was_given_though_redirections_go_round_in_a_circle`.
