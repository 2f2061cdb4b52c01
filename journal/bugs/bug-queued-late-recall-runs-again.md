# A late copy of a recall waited in a queue, and then recalled the new scene

**Seen.** In [the promise check](../promise-check-2.md) (`sqlite known 604`), a recall was acknowledged while most devices were cut off. The store was lost,
and only those were heard. The scene was saved over with another receiver, also unheard, and a copy of the recall was queued. That receiver
returned, and switched to the new scene over its acknowledged routes.

**Cause.** Whether a request is a late copy was asked only as it was accepted. By the time that it ran, the tables that said so had been fetched.

**Fix.** It is asked again as a receiver that is only now joining the scene takes its queue (`Term::drop_late_copies`). A recall or a deletion does nothing there if
a whole try is known at other receivers, or if that receiver has the request's mark, which only those outside a request get.

**Test.** `ALateRecallQueuedForUnheardRacks.*`. `Words.ANewRecallReachesARackThatJoinedTheSceneUnheard*` guards the other side.

**Cost.** None in time or formats. If a first try left its marks and reached no receiver, a retry leaves out a marked receiver that has joined the scene since.

**Since.** A newcomer with no mark still switched if it was heard before the first receivers. Now the first try
[has no last word](bug-late-recall-while-its-keepers-are-away.md) in such a night.
Another device's mark cannot stand in for its own: it would also stop a retry at a receiver that the first try was meant for, and missed.
