# An independent test of starting boxes, standbys and quorums

Model-labelled. The reader wrote none of [starting-box](starting-box.md), [takeover-on-command](takeover-on-command.md) or [deciding-voters](deciding-voters.md).

## Finds

| Find | How it showed | Outcome |
|---|---|---|
| A keeper that asked for all devices never answered, since no network brings a box its own notice | With that keeper the only one that knew, and its first answer lost, an old disk played a muted output | Mended: the box hears its own question |
| A `show reset` to other voters was taken during a split, with no `--switched-off` | The part with most keepers locked by the new voters, and the other part by the old ones. `a2dd138d` does the same. It took a file that places voters by hand: where the show chose them, the two majorities lay together | Mended: it is refused while most of the old voters are unheard |
| A standby with the leader's name said that it was sending a mute, and that nobody led | The output played on for the 10 s that were recorded. The racks answer only the leader's address | Mended: it refuses, and says that another leads. With the leader dead, its mute was heard at once and held |
| The checker breaks `status` in a split of 10 s, on kept disks whose show has added voters | It goes by the file's voters. The clocks rightly said holdover | Left |
| The checker breaks `play` for a rack whose old disk has the settings of a reset, but a table from before it | The rack is silent, and reports `wrong-stream`. It does so for `a2dd138d` too | Left |

## What held

- 199 random nights in the sim ended in a blackout with no controller. Before it came edits, scenes, armed changes, applies, a renaming, resets, spares, restores,
  changes of keys, lost stores and lost disks. One keeper came back on any kind of disk. No rack on its own disk was silenced, even with a patch in flight or a mute that had never reached it.
  No old disk played routes that had been removed.
- Disks from `a2dd138d` played 1.7 s after power-up with no controller, before and after a controller of this build had visited.
- Installed senders of WAV files were not stopped by a blackout or by a restart after it, in a `loop` or a `play`, also when every clock came back an hour wrong.
- 239 nights with two stores had restarts, blackouts, freezes, splits and takeovers. Each ended with a leader that acknowledged a request, with no needless command.
- A show to which `a2dd138d` had added voters locked when whole, said holdover in both halves of a split, and locked again 2.5 s after a reset.

## Not tried

Hundreds of racks starting at once, an etcd that has stood by for a laptop, and a stored real show with over 16 voters.
A split that begins just after a reset is taken can still leave most of the old voters on the [earlier show](../docs/reference/limits.md).
