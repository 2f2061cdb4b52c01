# New boxes and spares

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/manual/spares.md) is shorter.

A *box* is one piece of hardware. A *node* is a place in the show, with its streams, routes and scenes. A box fills the node
of its own name, unless the node's `box` key names another.

**No rename moves a box.** A box keeps its name when its node is renamed, with or without its disk. It may be started under the node's new name only if no
other node or box has had that name. A node that is added under a name which a box still has waits for a `box replace`.

## A box appears

```
corvane key box show.key spare-1
corvane device spare-1 --key spare-1.key --red eth0 --blue eth1 --disk routes
corvane box list
```

The box needs no show file and may have any address. It finds the controllers by their beacons, and is listed within a
second, also at the top of the console's Devices page. It sends and plays nothing until it has a place. A box with another show's
key cannot verify the beacons, and so never appears. One that has a place only in a [fork](live-show.md#forks-and-beginning-afresh) plays on until that is ended.

| To | Run | |
|---|---|---|
| add it to the show | `corvane box adopt guest-desk --kind console --switch foh` | `--as` gives it another name, and `--outputs` its outputs: without that it has none. Its streams come from a show file. **Add it to your file**, or the next apply removes it |
| replace a dead box | `corvane box replace wedge-1 spare-1` | The node keeps its name, streams, routes, scenes and vote. While a grandmaster is away, a voter's spare may need a [`declare-off`](timing.md#who-votes) before it votes. Applying your old file does not undo this, even one whose `box` names an earlier spare |

Each is an apply of the running show with one edit. So it is logged, retried and acknowledged like any other, and it is refused
unless the box can be heard. With most [keepers](live-show.md#versions-and-keepers) off, give it `--switched-off '*'`. Plug a spare into the dead box's switches, or else change the node's `switch` too.
A sender's spare is refused unless it has the node's `red_address` and `blue_address`, if the show gives those.

A file that takes the place of a running box is refused unless the new box can be heard. If the old box cannot be heard either, the file is believed:
the apply is `pending` until the new box comes, and the old one stops when it is reached.

A removed box does not fill a node that is renamed to its name. It does fill one that is put back under any name that its node had.

A `box` key that gives a renamed node's present name is ignored, since its box may still have an earlier one. It stays so after a `box replace`.
A key that names a former box counts only in a file that swaps boxes back.

## Two boxes claim one node

Either case raises the `duplicate` alarm. Meanwhile each receiver keeps to the sender that it was already hearing.

| The second box is | Then |
|---|---|
| the one that was replaced | It stops, forgets its place, and is listed as a spare. Its key no longer speaks for the node. |
| a copy, with the same name and key, or with another name of a renamed node | The box that has been in service for longer keeps the place, and the other stops. It takes over if the first is silent for 3 s. |

A controller first takes a second box for a restart of the first, so a real restart waits for nothing. The first box then proves
that it still runs by answering a challenge, which no recording can do. With no controller in reach, both boxes run.
