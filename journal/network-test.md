# Testing a venue's network

**The problem.** A crew meets other people's switches on the day of the show. A missing querier or an untrusted DSCP looks
perfect in an empty hall, and fails later, under load or after a timeout.

## Choices

| Question | Chosen | Against |
|---|---|---|
| One machine or two? | Two, and one alone gives what it can. | Red and blue are apart, so one machine cannot send to itself through a switch. Snooping and marks need a far end. |
| UDP sockets or whole frames? | Frames. | A socket cannot see the absence of snooping, as the kernel drops groups that were not joined. Frames also need no address. |
| Who sends the load? | The tester, to the responder. | A responder that sends load on request would be a weapon for anyone on the network. |
| When is silence a finding? | Only after the responder has answered a later packet. Waits count rounds. | With timeouts, a stall of either machine reads as a fault of the network. |
| How is a transparent clock found? | By our own Sync and Follow_Up, in a silent domain, and by the correction in any master's. | A Delay_Req shows nothing through a two-step transparent clock, which corrects the Delay_Resp instead. |

A load that fills no queue is `untested`, never `pass`. The probes are as long as the load's packets and are sent in their midst:
a queue that counts bytes lets small packets through, and would have passed for priority.

## What could not be tried

The kernel refuses an nftables rule that rewrites a packet in a user namespace. So the bridge in the test drops one mark instead,
and the verdict on a rewritten mark is tested from observations alone. No real switch was at hand.
