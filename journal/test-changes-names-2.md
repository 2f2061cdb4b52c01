# An independent reader's verdict on the changed tests for names

| Change | Verdict |
|---|---|
| d8a160a: the checker excuses silence where the ends list different streams for a sender | **Too lax, and tightened.** It excused any node on an empty disk after an apply that added a stream, and counted foreign streams. Now one list must be that of a file which some node was started with in place of the first. Silence planted in such a night's evidence was not counted as owed before, and is now. Planted wrong content breaks `play` under both rules. It still excuses nights with such a file in which the product plays; `AnEndWithAnyFileThatWasAppliedPlaysThoughItsSenderHasOtherStreamsSince` holds those. |
| bc4aaaf: a copy of the first file means what the first file does | Right, by reading: no node can tell the copy from the first file. It hides only a swap of names whose tidied file is the first file again, which the journal lists as open. |
| 6adfb79: the planted wrong stream has another night | As strict. The expectations are the same, and the old night now demands silence. |
| 8e19f02: a listing with other voters is refused | Right, by reading. The old test held that a wish was accepted and ignored. |
| `between-shows-election-steps-clocks` was deleted | Its bug, the step, is covered by `ClockSetting`. A sender that is left on still loses its lock for a second or two, which the steps now say. Not run again. |
| aca13d1: the recording peer reads an RTP header's length | Right, and as strict, by reading: AES67 has a receiver tolerate CSRCs, and the faults and the assertion are the same. It shows a cost. A receiver that assumes 12 bytes now hears noise while a sender says its fingerprints, even with no keys. |
