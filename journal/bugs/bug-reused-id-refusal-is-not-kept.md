# A patch that was refused for a reused id played after a lost store

**Seen.** A request was pending for a receiver that was cut off. Another patch under its id was refused. The store was lost, and with it the first request. A late copy of the second played.

**Found by.** The check of the promises.

**Cause.** That refusal rested on the other request alone, and no device was given a receipt of it.

**Fix.** The devices that keep any other refusal of such a request are given this one too.

**Test.** `Words.APatchThatWasRefusedForAReusedIdDoesNotPlayOnceTheOtherRequestIsLost`.

**Cost.** Each such refusal writes its receivers' tables once.

It was still said at once, which was [another bug](bug-reused-id-is-refused-too-soon.md).
