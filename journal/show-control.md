# Show control: OSC, and tokens for one zone

## A guest must not reach the PA, by paths that do not exist yet either

Sheets, restores, labels and output settings were all being written while this was.

| Option | Why not, or why |
|---|---|
| An operator with a list of zones, which each handler checks | A handler that forgets is open. |
| **A role below operator** | Every endpoint that asks for an operator is closed with no edit. Routes and outputs let a guest in. |

That was not enough. Within minutes, `control::Patch` gained `restores` and `scenes`, so a check of each edit's receiver would have passed a restore.
`check_zones` now rebuilds the patch from the fields that it knows, and compares digests. A new field is refused until somebody allows it.

Zones are checked on the server's thread, and the request is submitted on the controller's. An apply in between could move a device, so the submission names the version that was checked.

Scenes are closed altogether. To allow one that lies within the zone, the check would have to see a save that is still waiting in a mailbox.

## OSC

- **liblo's server was not used.** Version 0.31 takes only a port, and so listens on every interface, red and blue included. liblo reads and writes the messages, and the socket is Asio's. The ten lines that open a bundle are ours for the same reason.
- **Each message becomes a request to the API's own router.** A second path to the controller would have had to repeat names, patterns, waiting and the log.
- **One packet is served at a time,** so that a flood waits in the kernel's buffer.
- **Senders are numbers, not host names.** The address is the only credential.

The parser ran 3.0 million inputs under ASan and UBSan with no finding. liblo itself was not instrumented.

## Which scene is active?

| Option | Why not, or why |
|---|---|
| The last that came by OSC | Wrong as soon as somebody uses the console. |
| Whichever equals the live patch | Two scenes can be equal, one edit leaves none, and it compares every route after every change. |
| **The last recall in the log** | Outlives a restart and a failover with nothing new stored. It is forgotten with the log, after about 10,000 requests and a restart. |

A pending recall counts. With one amplifier off it stays pending all night, while everything else plays the scene.
