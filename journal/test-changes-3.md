# Changed tests and checker rules, read by somebody who did not write them

They were read, and not run. [Other verdicts](fixes-tried.md) are with the testers' reports, and [three on the checker](test-changes-checker-3.md) have a page of their own.

| Change | Verdict |
|---|---|
| 43b16de, [the test's relay](bugs/bug-test-relay-reads-the-header-as-sound.md) | As strict, and the test was wrong. Our own stream was intact, and the relayed pair's two samples fit 12 more bytes of header. |
| 57328e3, a second night with a lost disk | Stricter overall. But a table that the product failed to save now passes as a lost disk. On a fleet, a device that stays on an older disk's table passes, as before. |
| 57328e3, a box that has left | Justified, but **laxer**: any hole in the controller's records since that table was first held excuses the box, where only the last second did. Such a box is now reported as unjudged: `test_a_box_that_gives_up_its_place_beside_a_hole_*`. |
| 95dbfef, the test of PTP's join | As strict, with one more case. |
| 6f641be and f515399 | As strict: a reworded message, and the name of a deleted case. |
