# Under AES67, two grandmasters that start late found late

**Seen.** The main grandmaster came on 4 s late, and the backup restarted at 7.4 s. One was always in reach, but no device played until 13 s.

**Found by.** A reviewer of [the fix for a late grandmaster](bug-aes67-late-grandmaster-held-up-founding.md).

**Cause.** Each grandmaster counts its 8.6 s of listening from its own start, and only a grandmaster may say in a ballot that it has listened.

**Fix.** Any other clock says so too, once it has heard proposals for that long with no lull of over a second. Its time before the first proposal does not count, since a stock clock may have started with the grandmasters.

**Test.** `AStockElection.UnderAes67DoesNotListenAgainForTwoGrandmastersThatTakeTurns`, and `AStockElection.UnderAes67ListensInFullThoughTheDevicesWereOnLongBefore` for the other side.

**Cost.** A stock clock that only the later grandmaster can hear has less time to speak.
