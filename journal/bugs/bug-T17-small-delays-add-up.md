# Small delays one way added up to a false lock

**Seen.** With `stamp_noise = "100ns"`, 300 ns crept into each of four links on two arms. Locked devices were 1.3 µs apart.

**Cause.** Each link forgave a quarter of its tolerance as noise, over a shortest round trip that is itself kept a little high.

**Fix.** A long average of the excess, in which noise cancels, enters the doubt in full, and most of the margin of the shortest is
taken back. On that night the locks end at 630 ns.

**Test.** `Link.DoubtsInFullALastingDelayThatIsSmallerThanItsNoise`.

**Cost.** Up to about 5 ns of bound for each link at the default noise, and more for a second or two after a delay.

**Checked.** An independent reader tried 20 more seeds; it held. Such delays from power-up still hide in cables of default length.
