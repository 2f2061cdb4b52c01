# A controller with an empty store gave its file as the show, and did not say what it waited for

**Seen.** It heard no box. After 5 s `/show` answered 200 with a file that the plant had long left, and `/status` called that confirmed. A patch stayed `pending` with no advice, as did one for a forked rack.

**Found by.** A review of the documented limits.

**Cause.** Only a founded store counted as unheard. Only applies told of a fork.

**Fix.** `/show` is 503 until a box is heard, unless asked with `unconfirmed=true`. Every pending request now says what the show needs from the crew: a box, another file, `show keep`, or one controller fewer.

**Cost.** A script that reads the show of a new plant that is off must add `unconfirmed=true`.

**Test.** `test_a_lone_controller_with_an_empty_store_…`, `ALostStore.SaysWhatToSwitchOnWhileItHearsNoBox`, `AForcedApply.ThatABoxHas…`.
