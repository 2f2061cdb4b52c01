# Knowing a late retry

## The problem

The outside audit (F18) saw a swap take effect, unanswered. The store came back empty, and the retry came 196 requests later at that
receiver, whose table remembered 128. It was judged as new, and `refused`. Had it been an addition it would have taken effect twice,
over a later acknowledged change. Writing the tests showed two more ways to refuse what had taken effect, with no long wait at all:

- A retry for a given time met an empty store before its receiver had been heard: "that time has passed".
- A retry had reached one receiver, and no longer fitted another. It was refused as a whole.

## What no design can do

An id is any string that the client likes. With a finite memory, some old id must look like a new one. So either the stored state
grows for ever, or ids carry their time, or there is a horizon.

| Option | |
|---|---|
| Ids that carry their time, so that a very old one is turned away | Never wrong, but only for clients that do it, and the audit's do not. Not built. |
| A filter of all that was forgotten | It fills, and then turns away new requests. Not built. |
| Answer `unavailable` rather than forget an id that is young | A busy receiver could then not be patched. Not built. |
| A longer list in the table | 39 KiB more on both cables and both disks for each edit, at 4,096 ids. Not built. |
| Pages beside the table, each sent once, for 65,536 ids | Built. The store still grew by 3.8% over 4,000 edits after its log was full, and the test of level state allows 2%. |
| **The same, for 4,096** | Level. A table is no larger than it was. |

The horizon is now 32 times as far, and on both disks. The log adds its own 10,000 edits while the store survives.

An old store fetches every page and then the table, so a power cut in between cannot leave it looking current. It joins the pages
to its own, since a version that never left it may have filled one differently.

For the other two: what turns on the patch or the time is `unavailable`, with its reason, until all its receivers have been heard. And a known
retry is judged receiver by receiver, so its reply shows where it took effect.

**A wrong guess** was that searching 64 pages would cost nothing. Each request looks ahead through its receiver's whole queue, and the
endurance test went from 10 s to 57. One sorted index mended that.
