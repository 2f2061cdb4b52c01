# `route add NAME --sap` played the show's own stream of that name

**Seen.** A guest announced `talk`, and the show had a `talk` too. The route was acknowledged, and played the show's.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The command fetched the SDP by name, which gives the show's own first. So did the console.

**Fix.** The edit says `sap`, and is refused if the show has that name.

**Test.** `ForeignRoutes.AnAnnouncedNameNeverMeansTheShowsOwnStream`.

**Cost.** One more field in an edit. Such a guest must be routed by its SDP file, under another name.
