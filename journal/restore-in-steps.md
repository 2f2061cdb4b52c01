# A restore in steps

## The problem

A restore posed as one request. It sent its edit of the show, kept its patch in the store, and sent that once the edit was in force. Three wrong answers followed, and each had been patched once or twice.

- A stream got its saved file about 200 ms before the routes switched. It played 10,224 samples on a route that the backup did not have.
- The saved levels went out beside the edit, and nothing waited for them. A locked output, a slow rack or a dying controller had the saved file at today's level.
- A lost store lost the waiting patch, and the request had no outcome.

A fourth came from the same wait. A sheet left out a delay that its output already had, and somebody who set another before the patch was sent kept theirs.

## Options

| | Result |
|---|---|
| One transaction on one sample | Not built. The keepers would hold whole patches, and senders and racks would have to switch together. |
| The patch first, then the edit | [Failed earlier](bugs/bug-restore-cuts-a-later-stream-early.md): the patch uses the saved names. |
| Three requests from the client | Not built. Every script and the console would have to learn the steps. |
| **Three ordinary requests from the server, while one call waits** | Chosen. Each id follows from the call's, so the log, the receipts and the keepers say how far it came, and nothing else is stored. |

## Which mutes came later

The patch used to set every mute to its saved value, and so lifted one that was given while the restore waited.

| | Result |
|---|---|
| The leader leaves out the outputs that its log shows as muted since | Not built. The log goes with the store, and it never has a mute that was sent with no leader. |
| Each mute carries its time | Not built. It changes every table that has a mute, and show time can go back. |
| **The restore tags the mutes that it finds** | Chosen. Its first request tags each muted output, any later mute clears the tag, and the patch lifts only its own tag. The order at the rack decides, and nothing waits. |

It costs each restore one more request at every rack. A rack that missed that request with a lost store is not sent it late, and keeps all its mutes; the answer lists them.

## Wrong guesses

- "An acknowledged apply has reached the sender." It waits only for boxes in reach. A sender cut off from control would have gone on with the later file under the saved levels.
  So the mute step waits for the sender, and the patch waits until the senders of all muted outputs run the present version. That also holds when the restore is run again and finds no edit to make.
- "The mute can lift with the patch." The stream keeps its name, so the rack sees no lost source, and the later file is still in the output's delay. The mute now outlasts the latency and the delay.
- "The mute step tags all that it mutes." That took over a crew's mute which came after the restore began and before that step.
- "The flag for a half-done request can go." One id still needs one honest outcome, and `refused` says that nothing changed. The flag stays, and so does a probe by which a retry is known before anything is edited.

## What it costs

Outputs whose stream changes are silent from the mute until the patch has played out. A restore stops where a rack that must be muted, or a removed one, cannot be reached. It no longer finishes without its client.
A later stream is still [cut before its routes switch](bugs/bug-restore-cuts-a-later-stream-early.md).
