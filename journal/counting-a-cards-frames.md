# A card's frames are counted against time

**The problem.** Each disagreement between a card and show time was taken for a passing slip: the card jumped, and the evidence was forgotten. A lasting wrong rate was then endless slips.
A card 146 ppm fast clicked for ever at periods of 4,096, one 1,000 ppm slow played a millisecond late with no mark, and one 8% fast was sent as chopped sound under PROTECTED.

**The test first.** `tests/native/card_rates_test.cpp` plays a counting signal through the real bridge. A seed draws the nominal rate, an error of up to 50%, a period of 32 to 4,096, `--word-clock` and the host's jitter.
Each sample must be within two of true time, marked, or in a reported outage.

**What was built.** `CardRateMeter` keeps the earliest period of each 50 ms, and fits one slope to the last 128, with a step wherever time was lost. It gives its own doubt, and no jump resets it.
It sets the drift loop's rate, and refuses a card that is provably over 1.05% off. Outputs are marked by the measured lag, and until the rate is known, not just after an xrun.

| Step | Failed checks, 120 seeds of each of three tests |
|---|---|
| The meter only corrects gross errors, and the loop's quick mode finds the rest | 85, of which some were the test's own |
| The meter gives the rate, and the quick mode is deleted | 8 |
| **Also:** an early period just after a watch moves the card; a point that was only late no longer breaks the fit; 128 points for 64 | 2 in 480 seeds |

- The quick mode left a card of 104 ppm three to five samples out for seconds, which had been seen on installed nodes and not traced.
- A wrong guess: that the meter should forget its past at any change of 30 ppm. On a busy host that threw good fits away, and cards were up to 6 samples out unmarked. It now takes 60 ppm over 40 blocks, or 400 over 9.
- The last two failures were marks that lasted for over a quarter of the time, with periods of 4,096 on the busiest host. The cards were then 1.25 to 2 samples out, so the marks were true. The test allows half, and gives a card 120 periods to be learnt.
- JACK's freewheel is told by its callback. The meter could not: the server's own time stands still meanwhile.

**What stays.** A card whose rate changes in mid-show is out of step, unmarked, until two windows of 20 periods have shown it: a late period looks like a busy host. A card that is far off sounds, with reported gaps, for the 0.3 s and five periods that a reading takes.

**Cost.** No delay. The card's thread makes three fits of at most 128 points in each 50 ms. A sent packet costs one more load, to see whether its inputs have dropped sound. A card's outputs are marked for about a second after a start, and for up to ten with periods of 4,096.
