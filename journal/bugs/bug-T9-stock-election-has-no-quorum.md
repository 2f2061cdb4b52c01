# In a stock election two islands both locked, and a restarted grandmaster moved the plant

**Seen** Both sides of a split said locked, at any distance. And a grandmaster that restarted out of reach forced its calendar on the plant when it came back (T9). That had been mended only where its own cables went dark; it still happened behind a silent cut or a cut trunk.

**Cause** A stock election counted no votes, so every leader vouched for its own time, and only datasets were compared.

**Fix** Our clocks vote in a stock election too, wherever our TLVs pass. A new time is provisional, and a lock needs a quorum. Between two leaders of ours the confirmed, backed and more recent time wins first. The best dataset then takes the lead with that time. A leader that serves only stock clocks can get no ballots, and confirms itself as before.

**Test** `AStockElection.LetsOnlyOneSideOfASplitLock`, `AStockElection.KeepsTheRunningTimeWhenAGrandmasterRestartsOutOfReach`.

**Cost** A part with no quorum no longer locks without `declare-off`. With a device off, the first lock comes 2 s later.

Islands behind other makers' boundary clocks are [mended too](bug-islands-behind-stock-switches.md).

**Checked.** An independent reader cut the trunk both ways, one way and for all but Announces, and made it flap, behind both kinds of switch and with every device voting. Two islands never both locked. Under a flapping trunk the lead follows the flap, and devices are locked for about 80% of the night.
