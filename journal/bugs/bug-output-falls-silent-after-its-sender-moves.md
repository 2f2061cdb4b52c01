# An output with no timing fell silent when its sender moved to a time with a quorum

**Seen.** Night 551001441 lost 194 packets. The silence lasts for as long as the rack has no timing.

**Found by.** The swarm.

**Cause.** Sender and receiver shared a provisional time, and only the sender heard of the older one. Once the sender was locked it named no time, and its packets looked like [slow ones](bug-late-output-behind-a-delay.md) from the receiver's own.

**Fix.** A sender that was adrift names its new time for 100 ms after its renumbering has settled. A receiver that has heard the name change from its own remembers so, until either end moves again. It plays on in its place, marked.

**Test.** `ALateOutput.PlaysOnIfItsSenderHasLeftTheirTimeForOneWithAQuorum`.

**Cost.** One byte of extension in a sender's packets for 100 ms, and 24 bytes for each stream at a receiver.
