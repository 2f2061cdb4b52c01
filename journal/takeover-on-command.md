# A second store leads only on command

Model-labelled.

## The problem

A controller with a store of its own took over 2 s after the leader fell silent. It cannot tell a dead leader from one beyond a split, and it lacks
the leader's log, pending requests and NMOS notes. Four known issues came from that, and all four traced nights with "a route that nobody asked for"
had two stores. To soften it, the leader armed every scheduled NMOS activation early at its receiver, and withdrew those cues when they took a patch's room.

## Options

| Option | Result |
|---|---|
| Copy the leader's store to the standby | That is etcd, which `deploy` already sets up. Not built |
| Refuse to start a second controller on a file store | A crew with a dead desk and a laptop would have no way in but to edit the file |
| Forget every waiting request when a store proves old | Passes the jump-back case, but fails 13 tests by dropping pending requests |
| **Wait for the crew's command** | Chosen. The early cues went with it: 250 lines |

The store records whether its controller may lead by itself. So a restart of the leader needs no command, whichever it is, and a restart does not
turn a standby into a leader. An etcd that has stood by for another store waits too, since it lacks the same things.
A command is refused while a leader is heard, and is not kept: one that was given in error must not act an hour later.

## Wrong guesses

- **That the command alone mends the jump-back case.** A crew can give it beyond a split, and by reading, the first leader's older request would then still undo the later work.
  The cause was an exception: after a jump back, a leader took its waiting request for the later. That now holds only for an empty store.
  A store that has served the rack, and finds another's session there, knows that another leader has worked.
- **That mutes already worked at a standby.** They went out only from a controller with no store at all. They now go out whenever it does not lead.
- **That a standby may go on leaving the nodes to its namesake.** If both wait, no node would know any controller's address, and no mute could be sent.
  A claim now says that its controller waits.

## What is left

The first controller, restarted on a store that never met its successor, leads by itself, as after any restart on an old store.
So does a laptop that is started as the first controller with an empty store. Both look the same as a recovery that must need nobody.

## The swarm

A second store is no longer drawn by `--mixed`. With `--two-stores` the crew commands either controller at random times, also beyond a split, and the
checker holds every takeover to a command.

Of 150 nights from 820000000 with `--mixed --two-stores`, two failed, and neither is traced. In 820000060 a retried mute ended `superseded` at one output, where the checker's table
has it muted. The second store took no request there. In 820000147 a rack played at another latency than others, unmarked.
