# Facts that must outlive one disk: switches, retirements, tokens and feeds' senders

Four bugs had one shape. A fact was known in one place, that place was lost or replaced, and its absence was read as a harmless default:
"another maker's switch", "not retired", "a good token", "any sender". The options below were weighed by reading. Only the chosen ones were built, so there are no figures to compare.

## Which switches have keys

A show does not say whose its switches are, and a new key for that would be a feature whose default is wrong for somebody.

| Option | Why not |
|---|---|
| Always wait for every switch | A plant of other makers' switches would never retire a key. |
| Remember in the store those that have spoken | Alone, it misses a switch that has been off since the first night, and a lost store. |
| Excuse a switch that passes traffic and says nothing | It is exact, but takes our switch with a wrong address for a stranger's, which was the other bug. |
| **Remember them, and wait for all once any has spoken** | Chosen. A mixed plant needs `key retire`, and `key status` says so. |

A controller that starts on a changed key file could still finish before the first switch reports. So while any switch is unheard, the others must have had the key for three reports.

The first guess for the controller on a device was to give switches that device's address. But the same show can run with the controller on a box of its own. Beacons are true in both.

## A retirement

Marking the crew's key file was rejected: they copy it about, and the next `key change` on another copy would drop the mark. So would `used.key`, which a file with a newer generation outranks whole. A note of its own has no secret in it, and nothing overwrites it.

## Tokens

"Gone from the file is revoked for good" locks the crew out after a full disk, a slow copy, or an old folder that has only a revoked token. "Only while it is gone" is the bug.
The first rule was that a file revokes for good only if it lets somebody in. That [took a slip for a revocation](bugs/bug-slip-in-the-tokens-file.md), and missed the last token.
Now a file revokes what it gave, unless it shows an accident. Tokens that went with such a file are shut out at once, and for good as soon as there is a sound one.
The ledger is not in the store, since a standby and a controller with no quorum check tokens too.

## A feed's sender

| Where | Why not |
|---|---|
| In the show's document | `show diff` would list it against the crew's file, and that file's next apply would erase it. |
| With the keepers' latest states | Those may only silence a device, and nothing reads them back into a leader. |
| In the register, with no new version | An old disk that runs the same version would never be told. |
| **In the version, beside the generations of keys** | Chosen. It commits, is copied and reaches boxes as keys do, and no message to a box changes. |

A binding travels in the box's report on the show, with the feed's birth and source, and not in its status report. That names only the stream, so a late copy could bind a feed that had been added again.
