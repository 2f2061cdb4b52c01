# On a phone, a tap for a gain muted the output

**Seen.** At 390 px, typing a gain put *Mute* where *Set dB* had been.

**Found by.** An independent test of the console.

**Cause.** The words "not sent" appeared among the buttons, and wrapped their row. An output's state, a long reply and the banner could each move every button too.

**Fix.** On a phone each of those has a fixed place and height, and scrolls if its text is longer.

**Cost.** About 25 px for each output, and 60 px above the list.

**Test.** `test_no_control_moves_under_a_finger_on_a_phone`.
