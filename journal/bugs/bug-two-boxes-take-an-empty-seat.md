# Two boxes with one name could both vote

**Seen.** A witness was off when the plant met its controller. Two boxes with its file then started on either side of a split, and each took its seat.

**Found by.** A review of the limits.

**Cause.** Any box took a seat that had no holder.

**Fix.** Once the list of voters is confirmed, a box with only a file takes no empty seat. A controller gives the place to one box.

**Test.** `ASeat.ThatIsEmptyGoesOnlyToABoxThatAControllerHasPlaced`.

**Cost.** A voter that has never been on does not vote until it has met the controller. A show with no controller has nobody to choose, and keeps the limit.
