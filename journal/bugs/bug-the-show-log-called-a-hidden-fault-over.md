# The show log called a fault over while it lasted, and never ended others

**Seen.** A cut blue trunk was "Over" as soon as red was cut too. An alarm that cleared while the controller was off had no end.

**Found by** an independent test of the console.

**Cause.** The log wrote `cleared` whenever an alarm left the list, and only then. An alarm also leaves when a wider one covers it, or the controller hears nobody or stops leading.

**Fix.** Those are logged as `hidden`. The log keeps the alarms whose end it lacks, across a restart too, and clears those that do not stand once every node has been in view for 3 s.

**Cost.** Such an end has the time at which it was seen. It waits while any box is off.

**Test.** The two tests of the show log in `test_true_answers.py`, which were expected failures.
