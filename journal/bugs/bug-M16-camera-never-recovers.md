# A frozen camera never sent again at a latency of 2 s

**Seen.** After the thaw it sent nothing.

**Cause.** It always chose the oldest picture that could meet its deadline, which its input had overwritten.

**Fix.** An input keeps more than the longest latency and a picture's time.

**Test.** `Video.ACameraSendsAgainAfterAFreezeAtTheLongestLatency`.

**Cost.** None.

**Checked.** An independent reader froze the camera for 2.1 and 5 s, at 1 and 50 pictures a second; it held.
