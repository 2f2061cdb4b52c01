# Ten sites never started

**Seen.** In two starts of 6,003 installed nodes on 48 machines, no box had its settings after two minutes, and so no grandmaster gave any time.

**Found by.** The first [run of ten sites on real machines](../real-machines.md). In the simulator, computing takes no time.

**Cause.** The controller's one thread was offered more than it could read, and most of that came from its being late. [The design page](../swamped-controller.md) has each part.

**Fix.** Blank boxes are sent nothing while the copies go out, and stop reminding. A very large plant is surveyed, and tells its gaps, about once a second.
A controller that is behind passes over old reports, and reads between long errands. `deploy` counts its cores by the size of the plant.

**Test.** `ABlankBox.IsSentNothingAndSaysLittleWhileOthersAreGivenTheCopies`, `ARackOfAVeryLargePlant.RemindsItsControllerOfGapsLessOften`,
`QuestionsThatWait.LetAControllerThatIsBehindReadAfterALongOneButForMutes` and `Placement.TheControllerOfALargePlantHasMostOfAMachine`.
The surveys' interval, the second leg's report and the passing over have no test, and are shown only by `bench/crowd`.

**Cost.** From about 1,300 nodes on, alarms and gaps reach the crew later: by up to a second at ten sites. There a power cut can take up to a second more of a rack's gaps from the show log.
