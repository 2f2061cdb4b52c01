# A grandmaster that was the only voter forced a new time on a playing plant

**Seen.** In a show with one grandmaster, and so no witness, the grandmaster and its switches restart with a calendar that is
1 s out, and their trunks come up 10 s later. The devices, which had played on, did not lock again in the rest of the night.

**Cause.** A time is founded only for a device to play by, unless the show has no devices. The change that added
`replaced_seats` counted only the devices that vote, so such a show seemed to have none.

**Fix.** `timing_settings()` counts every device again.

**Test.** `TheOnlyVoter.ThatComesBackBeforeItsTrunksTakesThePlantsTime`.

**Cost.** None.
