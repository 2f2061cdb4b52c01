# A cautious slew went on after the estimate had become good

**Found by.** The swarm (`--voters --sick-leaders --stock` 77400273 and 99210181).

**Seen.** Amplifiers on sound links fired up to 31 µs apart, just as their estimates became good.

**Cause.** They had been slewing together at 20 ppm, towards an estimate that might have been far out. Once that was proved, each steered for itself. `Steering` left alone any slew that would
end on its target, however late. So a node whose slew aimed within 30 ns kept to 20 ppm, and its neighbours left at full speed.

**Fix.** A slew is also begun again if it would take over an eighth longer than is now allowed.

**Test.** `Steering.ACautiousSlewGivesWayToAFasterOneToTheSameTarget` and `TheSwarmFound.NodesWhoseEstimatesTurnGoodLeaveACautiousSlewTogether`.

**Cost.** None is known.
