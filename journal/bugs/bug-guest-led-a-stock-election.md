# In a plant with keys, a guest at a wall socket led a stock election

**Seen.** A guest with no key announced a better clock, and the racks followed it.

**Found by.** A review.

**Cause.** `refuse_clock` was off unless the file set it.

**Fix.** With keys it is on, unless the file says `false`, or nothing else in the show could lead. A show that was stored earlier keeps its sockets open: its leader tells the switches so, an apply of the same file changes nothing, and its export says `refuse_clock = false`.

**Test.** `AnIntruder.WithNoKeyLeads…`, `AGuestsClock` and `GuestClocks`.

**Cost.** One field in the show, and one in a switch's settings. A switch that gets no settings, being no boundary clock or having no controller, goes by its file, which must then say `false`.
