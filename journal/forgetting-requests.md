# When a request is forgotten

A request is remembered by the log, by its racks' receipts, and sometimes by the keepers. Each is bounded, and each can be lost. Independent tests showed retries that ran again, and a review found three such faults written down as limits.

## The log

| Option | Result |
|---|---|
| Change the ticket at every eviction | Not built. Once the log is full, every request would get a 503 first |
| **Change it when an entry that was tried under it goes** | Chosen. That is once in about 10,000 requests |
| That alone | A delayed copy is stopped. But a client that follows the manual sends its request again with the new ticket, and it runs again |
| **Also keep each evicted outcome** | Chosen: 16 bytes each, for 200,000. Only a possible repeat searches them |

The outcomes are not stored. A request runs again only if it has left the log and its racks, and the leader has then restarted, and its client has still had no answer.

The log's old budget weighed an entry by its receivers, so 210 mutes of Stenholt filled it. A larger budget would only move that point. An entry's line and its list of receivers now have a budget each, and pending entries can take only a tenth of the first.

## A rack that is added again

The leader could refuse every possible repeat for a name that a removed, unheard node once had. That needs no change at the rack, and covers another box too. But after one lost store, no command with `--id` could ever patch that rack again.
So the box hands its receipts on. It takes only those of a node with the same name. A spare that took all its receipts to a new place would pass a pending request there as done.

## An outcome that nobody in reach knows

To wait for a removed rack was [tried before](../experiments/retry-waits-for-a-removed-rack/), and 11 of 640 nights never ended. `superseded` ended them, but may be false. A fifth final outcome would break scripts that know four.
The answer is now `unavailable` with a code, so an older script waits as it would for any 503, and nothing false is said. With a store that has not proved old, removing a dead rack still ends its requests as `superseded`.

## The keepers

Inherited edits now wait for the keepers however long that takes. At first sight a held rack should hold its scenes for every rack, as it did for those 1.2 s. But scenes are timed in one queue, so one rack would stop them all. After 1.2 s the others go ahead, and that rack switches late.

Night 581000488, a late election, passes since these changes moved its timing, and has left the list. Its cause is not mended.
