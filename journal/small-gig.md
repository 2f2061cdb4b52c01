# One box as device, grandmaster and controller

Two audio boxes needed two more hosts, because each node claims its interfaces, and a device and a controller both listen on UDP port 5320.

## The clock

| Design | |
|---|---|
| A grandmaster process beside the device | Not built. A packet that the kernel loops back never passes the card, so it has no hardware stamp. The desk could not follow its own grandmaster. |
| A macvlan or a namespace for each node | Not built. The same, and each box would need six addresses. |
| The device's own clock is a candidate | Chosen. `HostTimekeeper` was already the same for both, so this is one flag in the show. |

Such a clock is still counted among the devices that pledge at a takeover. Left out, it could say locked under its old term while a successor that had every other pledge said so too.

A grandmaster founds a time only when a device asks, so that it cannot force a new time on a plant that is playing. A desk alone must play its own routes, so it counts
as that device, but only after 3 s in which no running time has shown.

## The controller

It stays a node of its own, so the control plane did not change. `CombinedHost` gives both nodes one network. It sorts datagrams by their recipient, and passes those
between the two in memory, but not on a leg that has no carrier: a message proves that a network works.

Both run on the device's control thread, and the media lanes never wait for that. A long apply would hold up PTP, which is one more reason for a large show to give its controller a box.
The process keeps the device's evidence only, so `check` has no record of this controller's answers.
