# Ids that are fixed at birth

## The problem

A uid was a digest of a name, so two files could give one uid to different sounds. 0.1.0 (`c984229`) put names, Bloom filters and up to nine fingerprints into RTP to tell them apart.
It still played the wrong stream where an edited file read as an honest one, and the wrong microphone where a file only listed its streams in another order.
Boxes were matched to nodes by guessing from names, and four known issues gave a place to the wrong box.

## Options

| Option | For | Against |
|---|---|---|
| More fingerprints | No honest file falls silent | Every one was a guess, and the last cases cannot be told apart at all |
| Draw the whole uid from the version | One number | Groups, clock identities and voters' seats follow from it. A box with an edited file would lose its lock and join other groups, so its silence would have no cause to report |
| **Keep the uid, and add a birth that goes into the SSRC** | Clocks and groups are as they were. A mistaken box joins the right group, and reports `wrong-stream` | An id is two numbers |

A first file's birth is a digest of what it says of streams and routes, and of nothing else. A file that differs only in its latency, voters or cables cannot mean another sound, and still plays.

The birth and the card's inputs flip 20 bits of the SSRC. The other 12 follow from the file, and with the group they name the stream in a capture. The laboratory's cables need that, since they cannot know a birth.
Streams from 0.1.0 keep their SSRCs by an offset, so that old devices play on beside new ones.

## Boxes

We considered committing a version whenever a box first appears under its node's new name. That needs keepers at load-in. Instead a name belongs to the node that had it first,
which follows from the show alone. So a renamed node accepts its box under any name that nothing else has had. After two nodes swap names, each box must keep its old one.

## What each change gave

| Change | Gain | Cost |
|---|---|---|
| Births in the SSRC | `reused-name-plays-the-wrong-stream` is mended. A receiver compares one number for each packet, and no name travels in RTP | With no controller, a blank box with an edited file is silent, even if that file was applied |
| Card inputs in the SSRC | A reordered file plays no other microphone | An apply that moves a stream's inputs loses about 3 ms of it. Keeping the SSRC through such an apply avoided that, and was undone: a blank box with the earlier file was then played from the old inputs |
| A name stays with its first node | The four cases on racks' names are mended | A node that is added under a name which a box still has waits for `box replace` |
