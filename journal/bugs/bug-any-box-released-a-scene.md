# Any box's key could release a half-sent scene

**Seen.** The leader died while one rack held its part. A release signed with another box's key switched that rack alone, and a high number released that leader's later scenes too.

**Found by.** A review.

**Cause.** A release goes to everyone, so it is signed with the key that every box has.

**Fix.** Held operations come with the digest of a secret, under the rack's own key, and the release carries the secret. The leader derives it from the show's key, its life and the batch.

**Test.** `Keys.AnotherDevicesKeyReleasesNoScene`.

**Cost.** Nine bytes in each of the two messages. A rack that loses a release waits for the leader's repeat, and no longer takes the next scene's release for it. So does a rack under an earlier build's leader.
