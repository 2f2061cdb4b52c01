# Calls that awaited the store had no limit

**Seen.** Not on a running plant: a flood could have filled the room that mutes have in the controller's queue.

**Found by.** A review.

**Cause.** Each asked the controller every 2 ms whether its request was saved, as a client's question, and was not counted among those held.

**Fix.** They are the server's own questions, which take no client's room, and 384 may wait.

**Test.** None of its own. `LeaveClientsTheirRoomDuringASalvo` shows that such questions take no room.

**Cost.** The next is told at once that the store does not have its request yet.
