# A delay one way that was there from power-up gave a false lock

**Seen.** With 50 µs one way on a 10 m cable from its first second, a device said `locked` 25 µs out, for good.

**Cause.** A link's first round trip was taken for its cable. Declared lengths counted only in a `surveyed` show.

**Fix.** Every link is held to its `length_m` until the crew accepts it, whoever is at the far end. A cable at the default of 10 m
may be 100 m long, since a show cannot say whether that length was meant. `kernel` stamps may add 6 µs. A round trip beyond these
allowances is doubted from the declared length on. A delay both ways from the start looks the same, so the checker no longer
demands a lock under one before `accept-cable`.

**Test.** `ARoundTripThatTheCableCannotHave.IsNotBelievedThoughItWasNeverShorter` and `IsBelievedOnceTheCrewAcceptsIt`;
`ACableOfNoStatedLength.MayBeAHundredMetresLongOnceItIsAccepted`; `swarm --unseen-delays`.

**Cost.** None where the lengths are right. Each 10 m that is declared too few adds 49 ns to the bound, so a cable that is about
80 m longer than stated gives no lock until it is accepted. Up to 1 µs one way can still hide in each cable of default length. A
clock's settings have one more field.

**Checked.** An independent reader tried about 1,500 random nights of delays, restarts with old and empty disks and files, new venues, heat and bad stamps, spares, and an upgrade. It broke [behind undescribed switches](bug-undescribed-network-hides-a-delay.md), [on old disks](bug-stored-settings-outlive-an-upgrade.md) and [under a long delay](bug-long-delay-on-one-leg-costs-the-lock.md), all now mended. The allowance for default cables [is gone too](bug-small-delays-hide-in-default-cables.md).
