# The console said "muted" of a rack that was playing

**Seen.** With a rack's control traffic cut, a mute showed as done in the banner, the Overview, the rack's page and its crosspoint. The rack played on for 21 s.

**Found by.** An independent test of the console.

**Cause.** `/health` and `/telemetry` gave what the controller means each output to be. Only `/outputs` said whether the rack had confirmed that.

**Fix.** All three say which mutes are pending, and every view then says "mute pending". So does `corvane status`. The controller keeps the fact, so another tab and a reload show it too.

**Cost.** A mute that a rack holds unsaved reads "mute pending" though it is silent.

**Test.** `test_a_mute_that_its_rack_has_not_confirmed_is_pending_in_every_view_and_tab`.
