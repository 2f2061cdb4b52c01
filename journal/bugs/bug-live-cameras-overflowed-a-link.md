# Live cameras overflowed a link that they half filled

**Seen.** Four programs that hand each picture over once they have captured it lost a quarter of their packets, with no fault.

**Found by.** An independent test of the library.

**Cause.** Such a picture is all overdue, so it went as a backlog, at a speed that is meant for one sender that wakes alone. All cameras did so at once, for every picture.

**Fix.** A program's lateness is a delay of its capture, as a sound card's is. It rises at once and falls by 2%, so pictures leave at their even pace. It is at most a picture more than the last one's lateness, so a stall is made up as before.
The safe speed of a backlog was not tried: its floor is 80 Mb/s and a head start for each sender, which eight cameras overflow too.

**Cost.** A late picture's last packet leaves up to a picture's time later, within its deadline. Pictures that are later than ⅞ of the shortest latency must still hurry. Only a program's pictures pay, with a few instructions a turn.

**Test.** `ALiveCamera.SendsEveryPictureInTimeAndAtAnEvenPace`.
