# An unplugged zone was said to have no power, and its known cut vanished

**Seen.** With both uplinks of a zone pulled, one after the other, its boxes read "no power". The first cut left the alarms.

**Found by.** An independent test of the console.

**Cause.** The page shortened the alarm, which did say "or is unplugged". A dark zone explained every break on its cables, however old.

**Fix.** The page says both. A cut that was known while the zone was still heard keeps its alarm, and is no evidence of a loss of power.

**Cost.** None.

**Test.** `AKnownCutStaysWhenItsZoneGoesDark`, and `test_a_zone_with_both_uplinks_pulled_may_be_unplugged_and_its_known_cut_stays`.
