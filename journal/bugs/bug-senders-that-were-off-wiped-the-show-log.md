# Senders that were switched off wiped the show log

**Seen.** One outage of 4,480 routes filled all eight files in 70 s, and nothing said that the night had gone.

**Found by.** An independent test.

**Cause.** A device tells an outage piece by piece, and each piece of each output got a line. With no controller, a rack's own 512 incidents filled in the same way under steady loss.

**Fix.** After 5 s of an outage, or a minute of steady loss, a line is marked `goes_on`, and the rest is written in one line at the end. When the oldest file goes, a line counts its entries. A rack whose log is full joins each further gap to its output's last.

We thought of a line at each doubling of the outage's age, so that a crash would lose less. That is 12 more lines for each route in three nights, which at ten sites is most of the log.

**Test.** `ShowLog.ASteadyFault*`, `ShowLog.WritesTheRest*`, `ShowLog.SaysHowMany*`, and `test_the_show_log_gets_every_gap_of_a_controllers_absence`.

**Cost.** A controller that crashes loses the middle of a long outage, which the mark shows and the device's evidence has. What a full rack joins is not saved, so that steady loss does not wear its disk out. A power cut loses that part.
