# A slow ramp of delay on every link of a long chain costs the lock

**Seen.** 2 ms, the same both ways, came on every link of `shows/towers.toml` over 10 s. The clocks stayed within 0.15 µs, but the far
devices said `holdover` from then on, and `status` broke. The club holds, and so does towers under a ramp of 3 s.

**Cause.** Each link coasts through the ramp, and wander leaves it uncertain by 39 ns. Five deviations of that over eleven links are
650 ns. Most of it cancels along the chain, but no link knows that the next one coasted at the same time.

**Open.** We scaled each link's share of that variance, to see how much a mending must gain. With a quarter of it `status` still broke,
and with an eleventh it held. By calculation, using the rate after the ramp as well as before it leaves about 0.4, and cancelling along the
chain about 0.25. So both are needed. The second needs each claim to say when its links coasted, and a mistake in either gives a false lock.
Neither was built. The `round-trip` alarm is not raised for such a link, but `corvane order accept-cable` on each brings the lock back.

**Test.** `test_a_long_chain_locks_after_a_slow_ramp_on_every_link`, which is expected to fail. See also [a delay both ways](even-delays.md).
