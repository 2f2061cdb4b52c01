# An apply puts gaps in every route behind a slow trunk

**Seen.** 61 amplifiers were behind a 100M trunk, at 4 ms of latency. With no fault, an apply added a stream that nothing played, and each lost 3 to 7 ms. That breaks D39. With 31 amplifiers, or a 1G trunk, nothing was lost.

**Found by.** A tester of the fix for [control traffic on a trunk](bug-control-traffic-starved-a-trunk.md).

**Cause.** `Term::send` paces directives by the trunk, but settings only at 200 Mb/s, and they go ahead of audio. This night broke before that fix too. It held under the first version, in which long messages waited behind audio.

**Fix.** Settings are paced by the plant's slowest trunk.

**Test.** `SharedLinks.TheSettingsOfAnApplyLeaveRoomForAudioOnASlowTrunk`.

**Cost.** With one 100M trunk, the settings of every node leave nine times slower.
