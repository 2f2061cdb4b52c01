# An apply gave way to an armed change whose time had passed

**Seen.** A patch was armed for 5 s, and a file that changed its output was applied at 7 s. A rack that had no show time from 4 s to 9 s then played the patch, and the apply ended `superseded`.

**Found by.** The swarm (580000539).

**Cause.** An apply lists the requests that came before it, and left out every cue that had not fired in its outlook. The outlook fires cues only for a rack that has a time.

**Fix.** A cue that is due by the leader's time is listed too.

**Cost.** None.

**Test.** `test_an_apply_replaces_an_armed_patch_whose_time_had_passed_while_the_rack_had_no_show_time`.
