# With slow links at the controller, an armed change that had switched overwrote a later patch

**Seen.** Control traffic on the controller's own links took 800 ms. An armed change sounded, and a patch of that output came 0.35 s later. It never played, and was `superseded`.

**Found by.** A reviewer of the fix for [a fired cue](bug-fired-cue-overwrites-a-later-patch.md).

**Cause.** The controller takes show time from reports. When all are slow, it dated the patch before the cue.

**Fix.** A status that answers a directive was made after that was sent, which bounds show time from above (`TimeTeller::hear_answer`). If the tightest bound is
between 20 ms and 5 s ahead of the reports, a request is dated by the bound.

**Test.** `Words.AnEditComesAfterAnArmedChangeThatHasSwitchedThoughTheControllersOwnLinksAreSlow`.

**Cost.** A leader that has only known slow links takes a request for later than a cue if it comes less than one journey before it. It could not have reached the receiver first.
The bound gives way by 100 ppm from the last directive, which left [a window after a long wait](bug-slow-link-after-a-long-wait.md).
