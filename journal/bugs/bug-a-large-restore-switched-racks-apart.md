# A restore of many scenes switched racks apart

**Seen.** Desks with 200 scenes switched 0.2 to 0.4 s after the amplifiers.

**Found by.** An independent test.

**Cause.** The lead allowed 200 bytes for each part, and a desk's had megabytes, which are paced.

**Fix.** The lead allows three times the pacing of what each mailbox holds, and the release waits for a long part's answer.

**Test.** `DesksWithManyScenes` in `deadlines_test.cpp`.

**Cost.** Such a restore switches up to some seconds later.
