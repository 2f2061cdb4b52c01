# A guest with no key took over a leg

**Seen.** The sender's red cable blinked for 0.3 s, and a guest's packets were played from then on.

**Cause.** Any address could have a leg that had been silent for 100 ms.

**Fix.** As for [M10](bug-M10-two-senders-mixed.md).

**Open.** Media is not signed, and the controller does not hand out senders' addresses. Without fixed addresses a guest
is still played if it is heard first, or while the sender is silent on both networks. One that copies the other leg
while a cable is out can have a moment of sound every 10 s. A rival raises no alarm of its own.

**Test.** `Senders.ARivalIsNotPlayedWhileBothCablesBlink`, `ASenderTakesItsStreamBackFromAGuestOnOneNetwork` and
`AGuestThatRepeatsTheOtherLegLosesItsLegAtTheFirstForgery`.

**Cost.** As for M10.
