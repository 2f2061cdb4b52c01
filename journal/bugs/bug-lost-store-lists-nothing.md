# After a lost store, scenes, armed changes and routes were listed as not there

**Seen.** While a receiver was unheard after the loss of the store, its scene was 404, and its route and its armed change were missing
from lists that gave no sign of doubt. The route played, and the change switched.

**Found by.** The check of the promises.

**Cause.** The lists marked doubt only on the entries that the store had.

**Fix.** Each list names the receivers that may have more. An empty one is 503 instead, and so is an unknown scene.

**Test.** `test_after_a_lost_store_no_list_denies_what_an_unheard_receiver_has`, in `tests/blackbox/test_listings.py`.

**Cost.** A new field, `unheard`, in three answers, and 503 where they were empty. The commands and the console ask for what the store has, and show the doubt.
