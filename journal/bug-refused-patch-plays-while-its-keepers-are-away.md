# A refused patch played after a lost store

**Seen.** Twice in one night of the promise check (`sqlite known 2701`). A patch was refused while its receivers were cut off from the controller. The store was lost, and the new one
heard those receivers and no others. A late copy was acknowledged, and played over an acknowledged route.

**Cause.** A refusal waits a second for its receivers, and is then left with other devices. A new store grants a request as soon as the request's own receivers are heard.

**Open.** No fix has been tried yet. One to try: say `pending` until a receiver has saved the refusal, or until so many devices have that any new store must hear one.

**Test.** `refused-patch-plays-while-its-keepers-are-away`, which runs a disabled test in `tests/routing/last_words_test.cpp`.
