# A restart forgot what NMOS clients had staged or switched off

**Seen.** After a restart or a takeover, staged parameters were gone, and a receiver that was switched on again had lost its channels and its backup source. A scheduled activation that was refused at its time was only in the controller's output.

**Found by.** The list of known bugs (KB10).

**Cause.** What the routes do not hold was kept in memory only.

**Fix.** The store keeps it, as memos under `nmos-notes/`, and a PATCH is answered once they are saved. A store that proves old drops them, since a client may have replaced them since. A refusal is kept there too: it gives the receiver a new version, and is in its monitor and in an alarm.

Two parts are left. A successor with a store of its own has only the routes: receivers would have to keep the clients' texts.
An immediate activation still gets 200 while it is `pending` for a network's proof. By then the receiver has the route in its table, so no refusal can follow, and only a later change can end it. IS-05's 200 says no more than that; without it, no client could connect a sender that is not sending yet.

**Cost.** One write to the store for each PATCH, and a few kB for each receiver that a client has used. With the store away, staging gets 500 after 5 s.

**Test.** `test_nmos_told.py`, and `NmosNotes.ThoseThatAStoreHoldsAreReadWhole`.
