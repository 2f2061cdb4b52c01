# The show as one register

## The problem

In 0.1.0 (`c984229`) an apply acted as soon as the store had it. When the store then went back, the next leader compared histories by their show times, by how many
nodes ran each, and by what its log remembered, and undid the loser's edits. Two known issues lost routes or gave a place to the wrong box that way, and each fix added a rule.

## The design

A version acts only once the store and most keepers hold it, and a node leaves a version only for a descendant. So nothing is ever undone, and what cannot be
ordered is a fork, which the crew ends. [docs/live-show.md](../docs/design/live-show.md) has the rules. The model checks the register. These points were outside it:

| Question | Options | Choice |
|---|---|---|
| A keeper that was given no disk | It never answers; it answers from memory; it is left out of the count | Left out. With the first, two such grandmasters of three keepers stop every apply. With the second, each blackout is a disk that goes back. Left out, every quorum still has most of the keepers that do have disks. The cost: with one of three left out, both others are needed |
| Founding | By a commit; at once | At once, as a first version follows from its file and keys. A plant must play with its keepers off. It waits 1.2 s only if some node is unheard |
| An empty store hears one blank box first, and founds from an edited file | A fork; giving way | It gives way while it has neither committed nor taken a request, since such a store is as good as empty. The next commit names the abandoned version as an ancestor, so the blank box follows |
| Which side a plain `show keep` keeps | The leader's; the one that most boxes run | The second. The leader's is the wrong one exactly when its store was lost. Counting heads only proposes, and an apply's consent still guards the routes |
| One old disk brings a descendant that most keepers have never seen | Follow it; a fork | It was either forced, or is from before every disk was emptied. It is followed if that removes no route, and is a fork otherwise. That is safe in both |
| Where an apply's outcome lives | Receipts in the tables; the register | The register, by a second write. A receiver may skip versions, and a removed one has no table |
| `--switched-off` after a restart | Stored with the apply; told again | Told again, by the client's retry. At start-up every keeper is silent, so a stored word would force every attach |

## What we got wrong

- We thought that a live receiver was enough to read a stream's name. Four older tests showed otherwise: while a swap of two names was `pending`, an old store and the one receiver
  that had missed it patched the other stream. An edit now waits until the stream's sender or most keepers have been heard, unless it is an emergency.
- Boxes' copies were made once for each version, so they said `pending` for ever. After a lost store, a removed receiver took its room on a trunk again. They are now made again when an apply ends.
- A version's routes were dated when they were queued, not when the apply was taken, so after a lost store they overtook a cue that had switched later.
- `show keep` acknowledged an apply that was pending on the side that lost. It is now `superseded`.

## A pending apply and a later patch

A receiver misses an apply. A store that lacks it patches the same output, or closes a cue there. When the version came back, its route replaced that patch, since a table keeps no dates.

| Option | Verdict |
|---|---|
| Order the two by show time | Not built. After time has gone back, applies would patch nothing |
| A fetched version never replaces a crew's route | Not built. An apply with consent would lose to the very route that it was to replace |
| The apply records which of its routes found their outputs free | Chosen. Whatever the crew has there came later, and the apply has no consent for it. It needs no clock |

The mark is in the apply's pending receipt, so it comes back with the version. The leader passes it on in the mailbox, and the receiver patches around such outputs.
The checker takes a box's word that it gave way, but only to requests that had not ended when the version was first led.
A route that had consent still replaces whatever it finds, and a later removal leaves nothing to give way to. [Tags on the outputs](control-plane-nights.md) have since replaced this mark.

## What it costs

An apply that touches no sound was acknowledged in 32 ms in a simulated plant of four hosts, with both of its commits. With most keepers off it needs `--switched-off`, which can make a fork.

## Two cases that stay open

Each is two runs that no node can tell apart.

| Case | One run | The other | Why neither answer suits both |
|---|---|---|---|
| `island-from-another-file` | Half of a split plant restarts on empty disks, from a file that names only that half and no controller | The first night of that file's show | `holdover` is right in the first. In the second it breaks the promise to lock within 10 s, for every show that has no controller |
| `new-key-file-shares-no-key` | An absent box still has generation 1, which is accepted | A stolen box has it, and the plant has retired it | `key box` reads only the key file, which is the same in both. It leaves generation 1 out: the absent box waits for a controller, and the stolen one sets no time |
