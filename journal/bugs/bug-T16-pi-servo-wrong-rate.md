# The PI servo locked on a wrong rate

**Seen.** With `servo = "pi"`, devices said `locked` 10 µs apart after a switch restarted.

**Cause.** The servo took its rate from its first two exchanges, however close together, and claimed to know it to a few ppb.
Later changes had hidden that on the night that showed it.

**Fix.** It takes no rate from exchanges under half an interval apart.

**Test.** `Link.TakesNoRateFromTwoExchangesAMomentApartWithEitherServo`; `swarm --pi`.

**Cost.** At most one more interval before a lock.

**Checked.** An independent reader tried about 300 nights with this servo. It held, but [another false lock](bug-pi-servo-coasts-through-bad-stamps.md) showed, and is mended. So is [its loss of lock under heat](bug-pi-servo-slow-to-lock.md).
