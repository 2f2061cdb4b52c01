# A WAV that the sender lacked stopped it from ever starting

**Seen.** The apply was acknowledged and the stream was silent, shown as protected. At its next start the device exited, before it
could hear a better show.

**Cause.** Saved settings were checked like a command line, and a file that could not be read was sent as zeros.

**Fix.** Nothing in a controller's settings ends a start: not a missing file, `--listen` with no outputs, or a latency too short
for JACK. A stream without its file is not sent, so its routes fail with gaps. The `input` alarm names the file, which is tried
again every second. Only regular files are opened.

**Test.** `test_a_sender_that_lacks_a_file_starts_raises_an_alarm_and_sends_the_file_once_it_has_it` and
`test_a_listening_device_starts_again_after_an_apply_has_taken_its_outputs`.
A latency too short for JACK has no test.

**Cost.** A new field in `ShowReport`, and a new alarm. The time that a changed file takes to load is now a reported gap.

**Checked.** An independent reader tried a disk that stopped the old build from starting, and a file that was junk, at 44.1 kHz or a pipe. Each gave silence and the alarm; it held.
