# A device left its relay before the path to the master could hold a lock

**Seen** Behind transparent switches, three seconds after jitter ended, a device went back to the master and passed through holdover for up to 130 ms. It did so in about one seed of five.

**Cause** The link counted as recovered as soon as its error was under 500 ns at one exchange, leaving out the surprise that the bound also carries.

**Fix** A link that measured poorly must hold half of that, surprise included, until the next pulse. None of 30 seeds flickered.

**Test** `TheSwarmFound.BehindTransparentSwitchesANeighbourRelaysTimeWhileThePathToTheMasterFails`.

**Cost** A relay serves for a second or two longer.

**Checked.** An independent reader ran eight seeds with jitter on a trunk and a cable; no lock was lost, but nor was one on the old code.
