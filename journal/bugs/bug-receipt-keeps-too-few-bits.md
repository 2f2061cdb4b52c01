# After a lost store, another request could pass for a retry

**Seen.** Other contents under a used id were `acknowledged` one time in 127, and nothing was patched. And a new id that shared 44 bits with that of a request
for over three receivers was refused as reused.

**Found by.** The check of the promises. The second was the known issue `two-ids-with-one-receipt`.

**Cause.** A receipt is one entry of 64 bits, with 7 of them for the contents and 44 for the id.

**Fix.** A table that takes in a request adds a second entry, its *seal*, with 14 more bits of the contents and 10 more of the id. A receipt with no seal is judged as before.
To an older build a seal is the refusal of an unknown request, so old disks open, and old devices keep seals.

**Test.** `WordsOfFourRacks.*`.

**Cost.** A busy receiver's table grows by up to 1 KiB, and its archive from 40 to 70 KiB. It remembers as many requests as before.

**Left.** Any digest can collide. Other contents now pass one time in two million, and only under a reused id after a lost store.
