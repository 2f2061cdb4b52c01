# `network-test` passed a network that carries PTP one way only

**Seen.** With PTP dropped on its way from the responder, the test found nothing wrong. No clock can measure its delay there.

**Found by.** The manual's own list of what the test cannot see (KB51).

**Cause.** Only the near end sent Syncs.

**Fix.** It asks the responder for each Sync and Follow_Up too, and needs both ports both ways.
At first the responder used the domain that it was told, and an independent test saw its Syncs reach a show that only it could hear. It now avoids the masters that it hears.

The rest of KB51 stays. A distant switch that carries both networks on two VLANs gives the two ends the same frames as two switches do.
So does a path with one transparent clock and one idle plain switch, against one with a longer cable. The findings claim neither.

**Cost.** Both ends need this version. An earlier responder is not heard, which gives `untested`.

**Test.** `test_ptp_fails_if_it_passes_only_towards_the_responder`, and the one after it.
