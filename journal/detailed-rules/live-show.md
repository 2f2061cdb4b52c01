# A show that changes

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/live-show.md) is shorter.

How an edited file reaches a running plant, and why no edit makes an output play the wrong stream.
[shows.md](../../docs/reference/shows.md) has the file's keys, [spares.md](spares.md) has spares, and [api.md](../../docs/reference/api.md) the requests. The code is in `src/control/show`.

## Identity

Each stream and device has an **id** that never changes. Its low half, the *uid*, follows from its first name, and gives
its multicast groups or its clock identity. Its high half, the *birth*, follows from the version of the show that added it.
So a name that is removed and added later is a new thing. `was` tells an apply that a thing has been renamed.

A stream's SSRC follows from its id, its sender, its format and its card's inputs. **A receiver plays only the SSRC of its route's stream.**
Anything else is silence, reported as a `wrong-stream` gap. So an apply that moves `card_inputs` costs that stream a short gap, as a change of format does.

A box with an empty disk and no controller in reach has only its file. Its outputs are [silent](starting.md), and it sends its streams.

| Its file is | It knows the streams |
|---|---|
| an export (`corvane route export`), which writes every id | yes |
| the show's first file, or one that says the same of streams and routes | yes |
| any other, even one that was applied | only with boxes that have that same file |

So give boxes an export, or no file. In a show with no controller, the name is the identity.

## Versions and keepers

A version is named by a digest of its content, its parent and a random number, and lists its ancestors.
A node leaves a version only for a descendant. **Restarting a controller with an edited file changes nothing.**
A store of another show is refused and left intact. A disk from another rack counts as empty, and a disk keeps each show's routes apart.

One register holds the running version and the outcomes of applies. A write commits when the controller's store and most
**keepers** have saved it, and only then acts. The keepers are the grandmasters and then some devices: three in all, or five with three grandmasters or more.
`plan` lists them, and `keeper = true` chooses others. A change of keepers needs most of the old and most of the new.
A keeper that was given no disk is left out of the count, and raises an alarm.

A new leader has most keepers promise to ignore earlier leaders, and writes the latest value among them again. Patching needs no keepers, but for [what may be a repeat](routes.md#retries-and-tickets).
Without most of them, an apply or a mistyped name is `unavailable`, and a change of keys waits.
A leader's first apply is `unavailable` until it has heard **every** keeper, since only one may have the last version. That includes labels, boxes, `playback` and `record`.
Name a dead keeper once with `--switched-off`, or replace its box. Later applies under that leader need only most.
The console cannot name one. So run `corvane show apply FILE --switched-off NAME` with the running file, which changes nothing.

Each box saves its own settings, and sixteen also hold an encrypted copy of the whole version. Every box reports the version that it runs:

| That is | The leader |
|---|---|
| none, or an ancestor of the leader's | sends it its settings |
| a descendant | fetches a copy, and runs that. Requests that were waiting become `unavailable` |
| neither: a **fork** | leaves it playing, does not patch it, and raises the `fork` alarm |

A descendant counts as a fork if most keepers know nothing of it, and it would remove a route. So does one that would remove a route which this leader has patched since.
An apply that only some keepers have is `superseded` instead.

### An empty store

An empty store takes the version that the boxes run. Meanwhile it queues requests, and `/show` gives its file only if asked with `unconfirmed=true`.
It founds the show from its file only when no box that it hears has a version of it, and it has heard all of them or listened for 1.2 s.
Meanwhile it gives blank devices their sessions, so that each has its table one round trip after its settings.
If most have another show, by their files or else by their disks, it waits for `corvane show keep`. So it does if as many have used disks as blank ones.
Two controllers with one file and one key file found the same version. One that was never committed or patched gives way to a version that more boxes run.

## An apply

1. The file is matched to the running show by `id`, by `was`, and then by name. A file from before a node's rename renames it back.
2. The controller lists every live, armed or saved route that would be lost. The apply is refused with that list, unless it names each
   loss's stream or receiver. While a receiver has not been heard, removing or narrowing it or a stream, or giving it a new route, needs that consent too.
   It is also refused if a link would be too full, or if it changes [a key that cannot change](../../docs/reference/shows.md#what-an-apply-can-change). One that changes a stream waits for scenes that are about to switch.
3. The version is committed. Until then the apply is `pending`, and an edit that uses what it removes is `unavailable`.
   So is a patch or a lock of the outputs that it patches, a patch of that receiver which may take their room or sets a backup source, and [a scene there](../../docs/reference/known-issues.md).
4. Each node changes only what differs. An output gets the source, delay or backup that the file has changed for it, and keeps the crew's other edits.
   An apply replaces only the edits that its store knew of. Any other edit of an output stands, and the apply ends `superseded`.

It is `acknowledged` once that outcome is committed too, which waits for:

- every node in reach to save its settings;
- each device whose sound it touches to prove its routes on both networks. A spare proves all of its routes whose senders are on;
- each removed receiver to fall silent;
- every receiver to save it, if it gives a used name to another thing;
- the sample of a [change of latency](media.md#a-change-of-latency).

`--switched-off NAME`, or `'*'`, says that silent nodes are off. They are left out of the keepers' count, and are not waited for to fall silent, to learn a name, or to take a reset.
It ends the same waits of earlier applies. Such an apply is `pending` until one box has saved it. With every box off, it does not act until one is on.
If the boxes then show that the store was old, it is dropped as `unavailable`: send it again. A removed box whose program has ended needs no such word, if its machine answers "port unreachable" on both networks for 8 s.

A removed device keeps time until the [keys](security.md#changing-keys) are changed. A removed grandmaster stops.

## Forks, and beginning afresh

A fork comes from an apply with `--switched-off` that an old or empty store has given to some boxes, or from emptying some disks and starting from another file.
Switch every node on first: a version that cannot be fetched looks the same.

```
corvane show keep                # keeps the side that most boxes run
corvane show keep --side amp-1   # or that node's. The controller's name means its own
corvane show reset FILE          # begins afresh
```

`show keep` commits a version that descends from every side. The racks of the other sides take the kept side's latency at once. It exports the sides that lose, as `set-aside-*.toml`, with the routes that their receivers play.
Routes stay wherever the kept side has their stream and receiver. It needs an apply's consent to remove others, but sees only the live routes of a forked receiver.
The kept file's routes go only on silent outputs, so a waiting apply that was to change a playing one ends as `superseded`. Waiting mutes and withdrawals complete; a patch that waits for an absent or forked receiver ends as `unavailable`.
A spare that the losing side placed stays, unless the kept side's box can be heard.

`show reset` gives everything in the file a new id, so every live route and scene goes, also from disks that return later. The crew's labels, the outputs' settings and the card inputs stay. It exports the old show and its forks first.
Spares keep their places, and outputs their settings, such as mutes and gains. Emptying the store does not begin afresh, since the boxes give the show back.

## Limits

- If the store goes back, and each keeper that has an apply goes back too or is named as off, that apply [can be lost](../../docs/reference/limits.md). Any box that runs it then shows a fork.
- An apply with `--switched-off` may rest on the store and one box. If the store is lost, switch that box on before the next apply. A receiver that it named goes by the old names while it is alone with an old store.
- After a lost store, an apply can end `superseded` at a receiver that it had not heard, because of an earlier edit. Patch that output again.
- If no box has a file, a controller with the wrong one can found that show on a first night.
- A box that has missed 4,096 versions is taken for a fork. The register remembers 1,024 applies, and as many other outcomes. Up to those limits, each apply makes the next a little slower, and a keeper's disk larger.
- Two streams of different births share an SSRC about once in a million.
- A receiver that misses a change of `latency` learns it from a sender, or from a device that has run since before the change. With neither, it is [silent](starting.md) if a keeper knows of the change.
- A rehearsal's hardware stays as its first file has it.
- A device's `--listen` file gains new outputs at its next start. JACK ports follow an apply at once.
- Two shows with one name are the same show if their key files have the same `plant` line, or none.
