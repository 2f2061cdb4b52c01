# Two arrays played at different latencies, unmarked

**Seen.** An amplifier that got a change of `latency` late, was off during it, or booted from another file played 16 to 100 ms
from its twin, and said locked.

**Cause.** A receiver took the latency only from its own settings.

**Fix.** An apply names the sample on which the latency changes, and every packet tells its sender's latency and on whose word
(`media/latency`). A receiver follows that, or marks its output.

**Test.** The `LatencyEdits` tests, among them `ADeviceThatMissedTheChangeLearnsItFromItsSenderInTime`,
`ADeviceThatHeardNothingPlaysNoSampleAtTheOldLatencyOnItsReturn` and `AnAmplifierWithOnlyAWrongFileTakesTheLatencyFromItsSender`.

**Cost.** A change of latency takes 600 ms more. Packets carry a header extension.

**Checked.** An independent reader tried seven nights, with a lost store, older and empty disks, a freeze and a second change close to the sample; it held.
