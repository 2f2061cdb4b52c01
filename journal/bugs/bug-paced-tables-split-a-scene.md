# A scene switches late where its tables are paced by a slow trunk

**Seen.** 110 amplifiers behind a 100M trunk held 80 scenes each. With no fault a scene was recalled, and the last of them missed its sample. The reply named them. That breaks `ack`.

**Found by.** A tester of the fix for [control traffic on a trunk](bug-control-traffic-starved-a-trunk.md).

**Cause.** That fix made it. Tables now leave at a quarter of the trunk's rate, but `lead_for_tables` does not allow for that: it adds time only for a table of over 500 feeds, and by the courier's pace.
So the scene's sample comes before the last table has left. Before the fix the scene kept its sample, but its tables cost the trunk's audio.

**Fix.** The lead grows by twice the time that all the tables take at their trunks' pace, less 50 ms.

**Test.** `SharedLinks.AScenesLeadAllowsForThePaceOfASlowTrunk`.

**Cost.** Such a scene switches later.
