# `corvane check` passed four kinds of bad night

**Seen.** It called no promise broken in the nights below. Each bug of the product had been mended since, but the checker would have passed its return.

**Found by.** [A promise check](../promise-check-8.md), and the [second](../test-review-2.md) and [third](../test-review-3.md) reviews of tests.

| Night | **Cause** | **Fix** |
|---|---|---|
| 99319: 2 ms of the test signal as a WAV stream is removed | No receiver compares a stream that only a live apply has named | The controller records that it has a file, and a sender that it captured the test signal (`carries`) |
| 99301: a backup of an old show | No record told of a backup | The controller records each version that it confirms, which must include every acknowledged apply (`confirmed`) |
| 116: no controller led again | A request that nobody takes leaves no record | In the sim, one must lead after 10 s with no fault |
| An apply is acknowledged while its dropped route plays under a swap | The model ended only what the apply changed in the table | It also ends a replaced route that the file drops |

**Test.** `test_check_added_files.py`, `test_check_controllers.py` and `test_check_edges.py` forge each. We also put all four bugs back in the product, and the checker caught each in a real run.
That was needed: our first rule for a leader caught the forgery and passed night 116, since it excused a shared store that another show had taken.

**Cost.** Four kinds of record, none of them for each packet.

**Still not seen.** Other wrong content in such a stream; a backup's tables; an old show confirmed after an apply with `--switched-off`; and a lack of a leader outside the sim, where a store can fail with no record.
