# Round trips on disk

## The problem

The audit's F23: both ends of a link rebooted under a delay one way, took the longer round trip for the cable, and said
locked 25 µs out. No measurement can tell that from a longer cable. Only a memory and a person can.

## What was chosen

- **Both ends keep the shortest round trip on disk**, so one good disk is enough.
- **A file of its own.** On the routes' disk its writes would queue with a route's, and an "older" disk in a test might
  differ only in round trips.
- **Acceptance is a count.** Merely erasing the memory at one end fails, as the other end teaches it again with its next
  message. The higher count wins, so the order needs to reach one end only, and outlives an old disk at the other.
- **A new venue counts as an acceptance** too, for the same reason.
- **Accepting a cable that has not grown does nothing**, so that the order is safe in mid-show.

## A wrong guess

The first version heard no PTP until its disk had opened, a few milliseconds as a rule. That could lose the first pulse,
and protects nothing, since a link needs three exchanges to be trusted. Now only a disk that is over 125 ms late is waited for.

The takeover under kernel stamps has almost no margin. A device passed through holdover in 2 of 120 seeds before this work
and in 4 after, and that wait moved one of them into the four that a test uses. Keeping the better estimate more eagerly
gave 6 of 120, and was dropped. The margin is not mended.
