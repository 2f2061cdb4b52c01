# A switch kept a link's rate that an apply had changed

**Seen.** After an apply from 100 Mb/s to 1 Gb/s, the controller admitted routes that overflowed the port on both networks.

**Found by.** An independent test.

**Cause.** A port's rate and buffer came from the switch's file, once.

**Fix.** The controller sends each switch its lines, and the ports follow them. See [a switch's settings](../switch-settings.md).

**Test.** `EachKindOfSwitch.BehavesAfterAnApplyAsIfItHadStartedWithThatShow`.

**Cost.** A switch's settings are larger, by about 20 bytes for a port and 12 for a stream.
