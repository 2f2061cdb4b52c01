# Some packets had no tags: a guest was played, or the real sender was not

**Seen.** With key files of an earlier build, a guest was played while the sender was cut off. With new ones, a restarted receiver never
played a renamed and renumbered stream of 1,440-byte packets. And a sender that came back with an old generation of keys lost its first packet.

**Cause.** Only a `plant` line turned tags on, since without one a sender might be too old to send them. A full packet had no room for
them. The generations took turns, so a packet might have only a tag that the receiver could not check.

**Fix.** Every plant with keys has tags. A node's report says that it sends them, and a beacon says when a device in reach does not. Only
then does a receiver with an old key file do without. A packet carries the tags of all its sender's generations. One that is short of
room packs the name and the renumbering into one element, and carries red's tag and blue's in turn.

**Test.** `test_a_guest_is_never_played_in_a_plant_with_keys_and_a_sender_may_move_with_no_controller` with an old key file, and
`WhatASenderSays.HasEachLegsTagInEveryOtherPacketAtLeastHoweverFull` and `HasTheTagsOfEveryGenerationOfKeysInEveryPacketThatHasRoom`.

**Cost.** 8 bytes in each packet for each generation. Amid an upgrade, a new receiver that has heard no controller is silent on an old
sender's streams, and a guest can be played as before. A report and a beacon each have a new field.

**Checked.** An independent reader restarted a receiver of the first build that had tags beside a new sender. It played with a controller on, and after a change of keys.
With the controller off it stayed silent, since it reads tags only where there are exactly two CSRCs. That is a cost, and is in the steps for an upgrade.
The first packet under a retired key had a test of the sender alone. `Senders.TheFirstPacketIsTakenWhicheverOfItsSendersKeysTheReceiverStillHas` now covers the receiver.
Its night was not run again. A packet with no room for all its tags can still be refused, if it is the first.
