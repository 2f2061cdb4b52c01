# The laboratory called right sound wrong, after a refused apply

**Seen.** `swarm --edits --stores --names --latency --keys --replay 7710028` broke `play` with 143 packets of the wrong content. The sender had only a file, which the controller had just applied.

**Found by.** The swarm.

**Cause.** The laboratory's. It works out what a file means before the night, as if every earlier apply were accepted. Two of those removed a stream and added it again, which would have moved its uid,
but the controller's history had no such removal. So the file and the controller agreed on every name and uid, and the sender's converter was made to carry another stream.

**Fix.** `misread_file`: the checker sets that reading aside once a controller has accepted a file with the same streams and names, while no version has given the stream another name.
It does so only for that stream, and only while an end may go by that file alone. A tester of this fix found that this ran on for about 0.75 s, so it now ends when that end's table is confirmed.

**Test.** `ShowEdits.AFileMeansWhatItMeantWhenItWasAppliedThoughAnEarlierOneWasRefused`. Wrong content that is planted later in the same route still breaks `play`.
The test after it plants an earlier confirmation.

**Cost.** The content of those packets is not checked.
