# With slow links, an apply removed the route of an armed change that had just switched

**Seen.** Control traffic took 800 ms, on the controller's links or only on the receiver's. An armed change sounded, and 0.1 to 0.4 s later a file patched that output.
The apply was acknowledged, and the crew's route was gone. With no delay it is refused, and lists that route (D42).

**Found by.** A tester of the fix for [slow links](bug-slow-link-lets-a-fired-cue-win.md), on real processes.

**Cause.** Two times are used. The losses are listed from the outlook at `Session::device_time` (`show_change.cpp`), which is behind by a report's journey, so the cue is still to come and nothing is lost.
`Term::enqueue` dates the apply's part by `time_despite_slow_reports`, which is after the cue, so the part overwrites it.

**Fix.** The losses are listed at the time by which the part is dated.

**Test.** `ShowEdits.AnApplyOverSlowLinksNeedsConsentForTheRouteOfACueThatHasJustSwitched`.

**Cost.** None. By reading, the copy of the part that the show keeps is still dated by a third time, `show_time`.
