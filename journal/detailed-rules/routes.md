# Routes

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/routes.md) is shorter.

How a change gets from the crew to an output, when it is acknowledged, and why it is not lost afterwards.
[live-show.md](live-show.md) covers the show itself. A show without a controller plays its file's routes.

## What the crew can ask

Each output is fed by at most one route, and the last change to an output wins.

| Request | Does |
|---|---|
| add | Puts channels of a stream on consecutive outputs. A route that is partly covered keeps its other outputs. |
| remove | Silences outputs. |
| swap | Gives outputs another source. The old stream plays on until the new one arrives, also under an add and through a restart. A receiver that was off when it was asked for has no old stream, and is silent until then. |
| delay | Inserts silence or skips samples. A delay belongs to its output, and outlasts a repatch. |
| backup, revert | Gives a route a [second source](../../docs/manual/backup-source.md), or selects its first again. Other changes need only the selected source to be in force. |
| set | Changes outputs' [settings](../../docs/manual/outputs.md). A mute is also sent ahead of the store and the mailbox, and holds until its entry has run. |
| save a scene | Keeps a whole patch for each of its receivers: the live one, or one that is given. |
| recall a scene | Gives each of them that patch, on one sample. A list of edits can switch `together` likewise. |
| withdraw | Takes back a change that is [armed](#armed-changes). |

`amp:3-4` means exactly those outputs, and `amp:3` the whole route there. Video goes only to displays.

| Outcome | Means |
|---|---|
| `acknowledged` | On every receiver's disk and in the store, and in force on red and on blue. |
| `unprotected` | The same on one network: for an `emergency`, or a foreign stream with one leg. |
| `superseded` | It was withdrawn, or part of it was overtaken or could not be carried out. The rest stands. |
| `refused` | No part has taken effect, or ever will: a wrong name or number, or [no room](#room-on-a-link). |
| `pending` | Accepted, and perhaps playing; or a refusal that waits for a disk. The reply says what it waits for. |
| `unavailable` | This controller cannot answer now, or has dropped the request. Part of it may have run. Send it again. |

The first four are final, and never change. **In force** means that after the switch the receiver saw the stream on both
legs at once. For a removal, one report that followed it has come over both networks.

## One edit

A receiver's **table** holds its routes, output settings, cues, shares of scenes, and a **receipt** for each open request and the last
4,224 to end. The receiver is its only writer. The store keeps a **mirror** of it, and a **mailbox** of waiting
operations. Only changed rows travel or are written. A plain edit is saved and reported once, with its proof, if that comes within 12 ms.

```
crew        leader                     store        receiver               its disk
 ├ request ─▶├─ commit the entry ───────▶│             │                       │
 │           ├──────────── Ops, on red and blue ──────▶│ step, switch, prove   │
 │           │                                         ├─ commit the receipt ─▶│
 │           │◀─────────── Report: the changed rows ───┤                       │
 │◀─ ack ────├─ commit mirror, outcome ─▶│             │                       │
```

| In `src/control/` | Its part |
|---|---|
| `leader/requests`, `intake`, `outcomes` | Look an id up, read names, and answer from receipts. |
| `leader/mirror`, `mailbox`, `receivers` | Attach each receiver, and feed it its entries. |
| `leader/controller`, `term`, `rivals` | Lead or stand by, and commit in groups. |
| `table/step`, `switcher`, `receipt_prover` | Change a table, play it, and prove that. |

## Why nothing acknowledged is lost

Crashes, pauses, cuts and replays are unlimited. Any disk may come back empty or as an earlier copy, and cannot tell.
One thing is excluded: both copies of a record going back, the second before the first has been rewritten.
The rules are checked by [models](../../tests/models/README.md).

1. **A receiver takes requests only in a session.** After either end restarts, the leader invites it, commits a higher
   *epoch*, and grants that. Both sides echo random numbers, so a recording starts nothing.
2. **Copies are ordered by their stamps**: the box's placing, the epoch, and a count of changes. Clocks play no part.
   On attaching, the receiver keeps the higher of its table and the mirror.
3. **A receiver reports only what it has synced.** With a failing disk it still plays changes, but they stay `pending`.
4. **An outcome follows from receipts that are on both disks**, and is stored before it is told.
5. **A store that proves old forgets its entries**, which may have run long ago, or come before another leader's changes. Their requests become `unavailable`.

A device that boots is silent until it has attached. With no controller it plays its own disk, unless a keeper knows better: see [starting.md](starting.md).

### Forks

If both copies of a table were lost and an earlier one returns, the histories differ. The store's wins, unless the store
has proved old. The loser is kept on the receiver's disk, and the `store` alarm names its routes.
A spare that an old or empty store placed takes the fuller table when that returns. If the spare has been edited too, its own table wins.

## Retries and tickets

Every request takes one path, refusals too:

1. Its id is looked up before any name is read: in the log, the receipts and the mailboxes. A receipt lists the request's
   receivers, so a retry goes to those that lack one, and to no others. It is `superseded` at one that may have dropped its receipt,
   or where it would undo a later request.
2. Otherwise it, or its refusal, is queued for each receiver. Nothing is refused until those have been heard, and no name
   without most [keepers](live-show.md).
3. It is answered once every receipt is closed. A request for a scene also waits until this leader has heard every
   receiver, though it takes effect at once at the others.

Every reply gives a **ticket**, which changes whenever the leader may have forgotten a request. Under a stale ticket a
request gets the log's answer or `unavailable`, and starts nothing. A client that is still waiting sends it again with the
new ticket; a late copy cannot. The command line, console and NMOS do this unseen, and [scripts should](../../docs/reference/api.md).

A store cannot tell that it is old. So a request whose id is not found may be `unavailable` until this leader has heard those who could know better. The reply names them.

| A request | Waits for |
|---|---|
| that mutes, and sets nothing but mutes | nobody |
| with an id and no ticket, with `may_have_ended`, or under `--id` | every receiver, and most keepers |
| that came with an earlier ticket, once the store has gone back | most keepers, and its receivers if it has several. The keepers then save its outcome for any other store, so it is `pending` while most are away, unless an apply has named them as off. So is any request that was open when the store proved old, and a refusal that only a receiver remembers |
| that came with an earlier ticket, and has several receivers | any of those for which this leader has queued something |
| that edits several receivers, in a way that a lock would stop | each of those |

A new leader sends the edits that it finds in its store once it has read the keepers, or after 1.2 s. It drops those that another store has refused. Mutes do not wait, and nor does a scene that some of its receivers already have.
Any other scene for those receivers gets its sample after that wait. One that is armed for a time within the wait is late.

A new request that begins with the ticket `"none"`, or has no id, meets only the last of these. If no receiver has a retry's receipt after a lost store, it is `superseded` where a new request would be `refused`.

## Scenes

A scene is only its shares: at a recall, each receiver plays its own. It switches at the earliest safe sample, about
200 ms on, or at a given time up to four days ahead, and is heard one latency later. A slow store or a new leader may move
the earliest sample, for all. A receiver that was not armed in time switches late, and the reply names it.

Receivers hold their parts until one multicast datagram releases them, so a leader that dies has armed all or none.
A scene keeps its sample even if a stream has not come; the silence is a reported gap.

## Armed changes

A recall or a patch for a given time is *armed* until then, and needs no controller to switch. `corvane armed list` shows
each, and which receivers have saved it. It acts on whatever its outputs play at its time. Meanwhile its scene can be
neither deleted nor saved over. Other requests take effect in the log's order. A controller that has not heard show time yet cannot
place them, so at a receiver with an armed change they are `unavailable`, but for mutes. So is an apply that changes that receiver's routes. An edit with a time cannot have `if_version`.

`corvane armed withdraw ID` is refused if less than about 200 ms remain. It stays `pending` while a receiver is out of
reach. One that returns after the time switches back, and is named `late`. Once the leader has heard a receiver switch,
that is final, and a withdrawal is `superseded`.

## Room on a link

A route is refused if a link would be [over 90% full](../../docs/reference/shows.md#what-plan-works-out), if bursts of pictures would overflow a
buffer, or if the latency would no longer hold it. A switch counts the old stream and the new, and a removal frees
nothing until its receiver reports it.

Once the store has proved old, an unheard receiver may be taking all that its own link carries. A patch that adds a stream to a link
which that could fill is `unavailable`, even in an emergency. Switch that receiver on, or remove it from the show.

## One leader

Controllers that share etcd take turns by its lease. A leader that hears no device for 2 s makes way.

A controller with a store of its own never takes over by itself, since it lacks the leader's log, its pending requests, and what
NMOS clients have staged or scheduled. Routes and scenes are not lost: they come from the devices.

| A controller that starts | Does this |
|---|---|
| on etcd, or as the first controller of its file, or on a store that has been leading | listens for other leaders, and then leads |
| as a later controller of its file, on a store of its own | waits for the crew's command |
| while another leads from another store | stands by, and the leader raises an alarm. Once that leader is silent for 2 s, it waits for the command, even after a restart |

```
corvane lead --controller http://laptop:8480     # POST /api/v1/controller/lead
```

Give the command when you know that the last leader is off. It fails while that one is heard, and is not kept for later.
A controller that waits says so in its output, in `corvane status`, in `corvane alarm list` and in the console, and has `awaits_command` in
`/api/v1/controller`. It sends [mutes](../../docs/manual/outputs.md#mutes) without saving them, and answers all else with 503.
While a leader runs under the same name, the racks answer only that one, so the standby refuses mutes too and says that another leads.

A controller that is told to lead beyond a split cannot know of the other leader. When two leaders meet, the one with the lower promise stands by.
Starting the show's first controller on another machine with an empty store counts as the command, since that looks like a lost store.

## Lists and the export

Until this leader has heard a receiver, the lists and each scene name it as `unheard`, and an unknown scene is 503. So they do the keepers, until most have been heard, and no route is listed as `acknowledged` meanwhile.
An empty list, or a scene that may lack a part, is 503 from a store that is known to be old, unless asked for with `unconfirmed=true`.
An export also waits until most keepers have been heard. A leader that loses most keepers, or a controller with another store, doubts each receiver that it cannot hear, since another controller may have taken over.
The export gives each receiver the routes that it plays, or answers 409 if those are not known.

## On the cables

Messages go to UDP port 5320 on both networks. Each datagram carries a tag made with the device's own [key](security.md#keys).
The controller sends at most 200 Mb/s, and a fifth of the slowest trunk on the way.

Each device reports once a second: its clock, its carriers, and each route's legs, skew, margin and gaps. It keeps up to 512
*incidents*, such as gaps, until a controller has taken them.

## Disks

A device's disk is one file of checksummed transactions, each [written twice](../../docs/design/formats.md#damage), and synced on a thread of
its own. It is rewritten when it passes 64 KiB and twice its contents. A damaged record counts as missing.

The store's log keeps about 10,000 edits, or 200 scenes of 500 receivers, and 1,000 refusals.

## Limits

- If both copies of a table are lost, its later changes are gone, and nobody can know.
- An old store can run a queued edit that another has refused, if the receiver has no receipt of that and most keepers are not heard within 1.2 s. With both copies of a table lost, it also runs those that ended `superseded`.
- Without a ticket, a late copy can run [once nothing remembers it](../../docs/reference/limits.md).
- A late retry of a recall, a save or a deletion is `superseded` at a receiver that has saved or deleted any scene since.
- Without a ticket, a request for a receiver that was removed unheard is `unavailable`: it may have run there. If that box cannot be heard, a retry that came with an earlier ticket is `superseded`, even if it was once acknowledged.
- A receiver that loses a scene's release on both networks, just as the leader dies, switches late.
- An edit comes after a later armed change if the store had lost that change, and two leaders in turn held the edit without knowing the time.
- Two leaders that share no network cannot hear each other, and take receivers from each other in turn. Both raise the `store` alarm: stop one.
- A list of over 1,000 receivers is kept as positions in the show. If the store has lost such a request and the end of a fork has moved those, a retry is `unavailable`.
- A route whose sender is off stays `pending`. So does a request that needs a dead box, until `box replace` or `--switched-off`, and an armed change whose sample a blackout has put far ahead.
- A request holds 50,000 edits and 100 patterns. Its edits may cover 100,000 outputs, counting repeats, and each output of its receivers 16 times more.
- A receiver can be in 256 scenes, and have 1,000 requests pending, or about 32 MiB of them. All receivers together can have about 2 GiB.
  Beyond that, old recalls for an absent receiver are dropped if they have been repeated, and else requests for it are `unavailable`. A mute is always taken.
