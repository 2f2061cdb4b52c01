# The slower leg's packets were misplaced if their timestamps were a sample out

**Seen.** With 5% loss on the quicker leg alone, a direct patch had 31 gaps in 11 s, and repeated or skipped five samples with no report.

**Found by.** An independent test.

**Cause.** While the newest packet's place was its timestamp, every packet's place was ignored, though an older one's might differ. And the place after a loss was worked out from the packets' length only for a sender that rounds to milliseconds.

**Fix.** A packet always goes to its place. After a loss, packets are taken to be of one length if that is within two samples of the timestamp. The second lane, which knows only timestamps, does not cover a sender within a second of an inexact one.

**Cost.** Still open: if packets differ in length, as ffmpeg's from Matroska do, the place after a loss is a guess that the slower leg cannot correct, and a wrong one is a reported gap. To mend that, the quicker leg's packets must be held until the slower has filled the hole. It has not been tried.

**Test.** `ForeignSenders.TimestampsThatAreASampleOutLoseNothingWhileTheSlowerLegIsWhole`, and for what is open `rounded-timestamps-lose-sound-on-one-legs-loss`.
