# In the rig, outputs behind unaware switches echoed with no fault

**Seen.** Behind two tiers of unaware switches, in lockstep at 10 or 50 ms, outputs were up to 0.55 ms apart for most of the night. The sim showed nothing.

**Found by.** A tester of the clients.

**Cause.** The rig. A switch passes a frame on at its next turn. By then its queue has been played further, so the frame left behind media that the modelled switch sent up to a step later.
A frame over 2 ms old was also moved up to that age. Media does not mind. But an unaware switch adds no correction, so PTP was held for up to a millisecond, mostly one way, as no real switch would hold it.
The clocks said truly that they were unlocked, and the checker rightly promised nothing for that path.

**Fix.** A PTP message that is passed on keeps its modelled time. If the queue has been played beyond that, it waits for as long as it would now, counted from its own time.

**Test.** `Ports.TimingThatIsPassedOnAtALateTurnIsHeldUpByTheQueueAlone`.

**Cost.** In the rig such a message meets the queue of a moment up to a few turns later than its own.
