# Keys

## The problem

One key stood in the show file, which every device had. Any device could command any other, and a change meant restarting them all.

## Whose key

| Option | |
|---|---|
| Signatures, with a public key in each device | Also lets a controller speak to all. But each piece of each directive would be signed, and the devices still need keys of their own to speak. Not built. |
| **A key for each box, derived from the show's and the box's name** | The controller keeps no list, and a datagram says whose key signed it. |

A key of its own is not enough. A device that could report *as* another could hand the controller a "newer" table for it. So the
controller checks that the signer fills the place that it names, and joins the pieces of a message by signer.

PTP keeps one key for the whole plant, since any clock may come to hear any other.

## Where a new key comes from

| Option | |
|---|---|
| Through the API, into the store | The secret crosses HTTP and etcd, and a store that comes back empty locks every node out. |
| A counter, with each generation derived from one root | Nothing to lose, but no help when the root is what leaked. |
| **A line added to the controllers' key file** | No secret in the store or the API. A controller stores nothing: it learns from the bulletins who has what. |

## When the old key goes

Three phases (accept both, sign with the new, drop the old) cannot pass the first while a node is away, and crews switch most of a
plant off. A timer on each node splits the plant if the controller dies half way. So a node signs with every key that it holds and
accepts any of them, which is safe in any order, and drops the old one only when told. A controller tells it once every node of the
show has saved the new key, or the operator has said not to wait, and never within 3 s of that node's getting the new one.

That costs 16 bytes and one more hash in each PTP message during a change. `tests/plant/keys_test.cpp` changes keys twice under
edits, with nodes off, with both controllers restarted on empty stores under 30% loss, and with half the plant out of their reach.
No untouched device has a gap or leaves `locked`.

**A wrong guess.** One of those tests lost lock for 57 ms, and the keys were suspected. It had switched off the leading
grandmaster by mistake, and did the same with no change of keys.
