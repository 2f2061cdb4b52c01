# An acknowledged patch became superseded

**Seen.** A receiver lost power just after its patch was acknowledged. The store was lost, another patch overwrote the first, and a retry was `superseded`.

**Cause.** The outcome reached the receiver's disk a few milliseconds after it was said.

**Fix.** A proved request first gets its receipt (`Ledger::note_proofs`), and is acknowledged when the receiver has saved that, as `superseded` already was.
Nothing can overtake it meanwhile.

**Test.** `Words.AnAcknowledgedPatchStaysSoThoughItsRackLosesPowerAtThatVeryMoment`.

**Cost.** An edit makes five syncs in a row, and not three. In the sim it takes 20 ms and 38 at p99, from 11 and 22. It sounds as soon as before.
A request whose receiver goes away in between is `pending` until that returns. The store's record has one more field, which older builds skip.

**Checked.** An independent reader filled a receiver's disk before the route and between the route and its receipt, and the disks of devices that keep marks. Each request ended once
there was room, and a keeper held up none. But in the second case the reason did not name the disk. It does now (`Words.ADiskThatFillsBetween*`, `Words.AFullDiskAtAKeeper*`).
