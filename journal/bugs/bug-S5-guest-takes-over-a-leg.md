# A guest with no key took over a leg

**Seen.** The sender's red cable blinked for 0.3 s, and a guest's packets were played from then on.

**Cause.** Any address could have a leg that had been silent for 100 ms.

**Fix.** As for [M10](bug-M10-two-senders-mixed.md).

Key files of earlier builds and full packets were [mended later](bug-streams-without-tags.md).

**Test.** `Senders.ARivalIsNotPlayedWhileBothCablesBlink`, `ASenderTakesItsStreamBackFromAGuestOnOneNetwork` and
`AGuestThatRepeatsTheOtherLegLosesItsLegAtTheFirstForgery`.

**Cost.** As for M10.

**Checked.** An independent reader let a guest send first, and while the sender was cut off for 4 s. Both times the guest
was played. Now each packet carries, as two CSRCs, a keyed tag for each of the sender's addresses, and a new source is
taken only with its tag. The controller's word was not used, since a sender could then not move, nor a receiver restart,
while no controller runs. A header extension was not used, since PipeWire 0.3.65 cannot step over one. Refusals that last
raise an alarm. The tests are `test_a_guest_is_never_played_in_a_plant_with_keys_and_a_sender_may_move_with_no_controller`
and `test_a_second_sender_on_a_stream_raises_an_alarm`. It costs 8 bytes in each packet of a sender that has no fixed
addresses, in a plant with keys.
