# NMOS on top of durable routes

IS-05 and our routes disagree in three places. Each was settled by reading the two contracts side by side, not by
building both sides: the alternatives below were never run, and have no numbers.

**200 against `acknowledged`.** IS-05 answers "once applied", and says that packet loss must not change `/active`. We
acknowledge only when both networks have carried the stream. Holding the answer until then would hang a client whenever
a sender is off or a cable is out, and AMWA's tool gives up after 1 s. Answering at once would say "active" of a route
that admission may still refuse. So the answer waits up to 0.7 s for the proof, and is 200 if the route is in the
table by then. The outcome travels in a header.

**Cancelling.** IS-05 can withdraw a scheduled activation, and a cue cannot be withdrawn once a receiver has it. Sending
the cue at once would have been durable, but a cancellation would then have been a lie. A timer that fires an
ordinary edit could be cancelled to the last, but a bulk would not switch on one sample. So it is held until 1 s before,
and then becomes a cue. The price, at first: a controller that died earlier forgot it. The last section mends that.

**What a receiver is.** NMOS wants lasting receivers, and our routes come and go, with any width. A receiver for each
route would change ids at every patch. One for each device could take only one stream. One for each output is stable,
and loses only the choice of channels, which is IS-08's business. Two traps followed, and both are tested: disabling
an output in the middle of a neighbour's route must not remove that route, and an activation must not reset a delay
tower's delay.

`/active` is derived from the routes rather than stored. A second store would have been a second truth, which a scene
or a restart could leave behind.

DNS-SD uses the C library's resolver to build and parse messages, and one-shot queries for mDNS. Avahi would have needed
a daemon and D-Bus on every controller, and in every test's namespace.

## What AMWA's suites found

The figures are in [docs/interop.md](detailed-rules/interop.md#nmos).

- Every suite first got 403. The tool sends `Origin: null`, and the rule against other sites' pages refused it. The rule
  stayed, and the suites ran with a token.
- IS-04-01's test 28 failed: without BCP-002-02's optional tags, two devices count as the same asset. They have the tags now.
- We expected staging an SDP to cure IS-05-02's 07 and 08. It did not: the suite enables every receiver at once, and a
  stereo stream on output 1 takes output 2's route away. With a mono SDP both pass. That is the price of a receiver for each output.
- 09 to 11 still fail. They could be passed by reporting a sender as off while it goes on sending, which would be a lie.

## Later: a durable diary, and a group without an SDP

A 202 is a promise, and a restart broke it. A cue that can be withdrawn would fire with no controller at all, but a
cancellation would then have to wait for a receiver that may be away. So the activation is a memo in the controller's
store instead, saved before the answer, with its request's id fixed beforehand so that no restart applies it twice. The
cue was not built.

07 and 08 were ours after all: IS-05 lets a client name only a group, and we refused for fear of noise. But a guess of one
channel of L24 can be checked, since no other usual format spends three bytes on a tick. Our first thought was to compare
any two packets, and stereo with one packet lost passes that exactly. So only consecutive sequence numbers count. With the
tool's defaults IS-05-02 went from 6 failures to 4.

An overdue activation was dropped if its device's table had any later version, even from another output or another overdue
activation. The diary now also holds what its own outputs played, as last seen while it waited, and it gives way only if that has
changed too. It can still be fooled by a patch of those outputs in a leader's last second. To be exact the log would have to keep each
request's outputs, which [it now does](bugs/bug-overdue-activation-undid-a-patch.md).
