# An unmute sounded the tail of a stream's former file or input

**Seen.** The crew muted an output with a delay of 1 s, gave its stream another source by an apply, and unmuted. The unmute acted at once, while the old source was still in the delay.

**Found by.** A review.

**Cause.** A rack took a stream for the same source as long as [its sender](bug-unmute-sounds-a-moved-streams-old-sender.md) was the same.

**Fix.** It also compares the salt of the SSRC, which changes with the file, the card inputs and a feed's groups.

**Test.** `Editing.AnUnmuteWaitsUntilAStreamsFormerFileOrInputHasPlayedOut`.

**Cost.** Such an unmute, or a higher gain, waits for the output's latency and delay. The checker does not yet hold a rack to this.
