# A foreign sender at another rate sounded for 2 s, or for ever if it was under 40% fast

**Seen.** At 44.1 kHz it sounded sharp for 2 s. At 50 or 64 kHz it sounded flat, and was never silenced.

**Found by.** A tester of [the first fix](bug-foreign-sender-at-44k-plays-sharp.md).

**Cause.** The receiver took three half seconds to judge a pace, and took any gain of under 40% for a sender that was catching up.

**Fix.** `RateWatch` has two more rules.

- A sender that has never kept time, and holds the pace of another usual rate for three tenths of a second, is silenced then. That is 0.4 s after its first packet. 50 kHz [is no longer one of them](bug-catching-up-at-4-percent-is-silenced.md).
- Catching up only makes up what was lost. A sender that gains 250 ms on the best that it has ever been is silenced. A gain of under 7% counts for a twentieth, since a receiver may
  first hear ffmpeg while that makes up a long stall at 5%.

**Test.** `AtAnotherRate.ASenderIsSilentOnceItsPaceTellsAndStaysSo`. Two more show that honest senders play on: `ForeignSenders.OneThatIsFirstHeardWhileItCatchesUpIsNotTakenForAnotherRate` and
`ForeignSenders.OneThatMakesUpALongStallAtThePaceOfAUsualRateIsNotTakenForIt`.

**Cost.** A sender that is first heard while it catches up is silenced until it has, once it has gained 5 s at up to 7%, or 250 ms at more.

**Open** (`wrong-rate-sounds-until-it-is-timed`). The first 0.4 s still sound, or as much of them as fits in the latency. A packet does not say its rate, and an honest sender on a busy machine drifts by
several per cent for a few tenths of a second too. Holding every new sender back for that long would take the first 0.4 s from each honest one, and tests require those.
