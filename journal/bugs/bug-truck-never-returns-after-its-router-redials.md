# A site never returned after its router redialled

**Seen.** Both trunks stayed down until the site's switches were restarted.

**Found by.** An independent test.

**Cause.** The router tracked the flow before its NAT rule was loaded, and the caller kept that entry alive from one port for ever.

**Fix.** A caller with no carrier takes a new port after each 2 s in which it hears nothing.

**Test.** `OnLoopback.ACallerLooksItsHubUpAndTakesANewPortWhileItGetsNoAnswer`.

**Cost.** While a hub is down, each caller makes a new entry in its router every 2 s.
