# Under undeclared noise the first lock came 0.75 s later

**Seen.** With stamps five times as noisy as declared, the club was locked for 98.93% of two minutes, where its test asks for 99%. Over ten seeds the mean fell from 99.7% to 99.2%.

**Cause.** A first shortest round trip is kept a whole tolerance over what was measured. Once [default cables had no allowance](bug-small-delays-hide-in-default-cables.md), that margin counted as unexplained delay
for three seconds. [The first lock's wait](bug-first-lock-flickers.md) adds about 0.3 s more, and is kept.

**Fix.** Under such noise, seven tenths of the margin are not counted. The rest covers the bias of choosing the shortest run.

**Test.** `BadStamps.OnEveryNodeLeaveDevicesLockedNinetyNinePercentOfTheTime`, unchanged, now has 99.91%. The ten seeds have a mean of 99.7% again, and 99.3% at worst.

**Cost.** None.
