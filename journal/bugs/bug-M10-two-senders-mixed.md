# Two boxes that sent one stream were mixed

**Seen.** After one cable was out for a second, red came from a copy of the desk and blue from the desk, for good.

**Cause.** The receiver chose a sender for each leg by itself.

**Fix.** `SourceFilter` takes a new source on one leg only if its content agrees with the other leg's, and keeps
comparing. A source that has sent beside the chosen one waits 2 s for it, and the last pair that agreed takes the stream
back. docs/design/media.md has the rules.

**Test.** `Senders.*`, first `ARivalDoesNotGetALegWhoseCableIsPulled`.

**Cost.** A digest of each packet where addresses are not fixed. A copy takes over from a dead box after 2 s, and not
100 ms. Two boxes that both send silence agree, so one packet can be wrong when they first differ.

**Checked.** An independent reader moved a sender to new addresses on both legs, beside a guest; it held. See also [S5](bug-S5-guest-takes-over-a-leg.md).
