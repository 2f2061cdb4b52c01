# A later show from the keepers dropped a mute for an absent rack

**Seen.** A leader on an old store accepted a mute for a rack that was out of reach. It then fetched a later version of the show. The rack returned, and played.

**Found by.** A review.

**Cause.** A leader that fetches a show empties every queue, since the entries were read by another. A rack in reach holds its mute by itself, but this one had never heard it.

**Fix.** The mutes that this leader has accepted are queued again. They hold under any show.

**Test.** `WithKeepersAway.AMuteForAnAbsentRackOutlastsTheLaterShowThatTheyBring`.

**Cost.** An unmute that followed is still dropped, and its client is told to send it again. The rack is silent until then.
