# A site that could not look up its hub was silent

**Seen.** With its uplink down, it did not even play its own streams.

**Found by.** An independent test.

**Cause.** Its switches looked the name up before they opened any port, and exited. Their unit also forbade the IPv6 socket that some name servers need.

**Fix.** A thread looks the name up until it has an answer, and again whenever the trunk is down. The unit allows IPv6.

**Test.** `OnLoopback.ACallerLooksItsHubUpAndTakesANewPortWhileItGetsNoAnswer`, and `UdpPorts.OpenATrunkWhoseHubCannotBeFound`.

**Cost.** A misspelt name is a warning every 10 s, and no longer stops the switch.
