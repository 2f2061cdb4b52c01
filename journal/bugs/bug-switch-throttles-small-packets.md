# The switch throttled small packets that `plan` admitted

**Seen.** 32 mono streams filled 57% of a 100 Mb/s link, and lost a quarter to a half of their sound.

**Found by.** An independent test.

**Cause.** The switch charged each frame as at least 512 bytes. It also read, in a turn, only as many frames as its credit covered at the greatest length.

**Fix.** A frame costs its time on the line, and a port is read until its credit is spent. See [one price for a packet](../packet-price.md).

**Test.** `EachPacketTime.TheLargestLoadThatIsAdmittedIsCarriedWholeAndAtOnce`.

**Cost.** A flood of the shortest frames on a 1 Gb/s port gets a million a second read, where it got 240,000. A show in which one device sends over 900,000 a second through a described switch is refused.
