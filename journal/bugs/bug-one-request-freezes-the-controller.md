# A guest's gains froze the controller, and then looped its watchdog

**Seen.** One request of 50,000 gains for a console of 1,024 outputs held a mute up for seconds. Twenty of 10,000, saved for a console that was off, froze every start for over 5 s, so systemd killed the controller without end.

**Found by.** An independent test of the controller under strain.

**Cause.** The limit counted edits, and not the outputs that each covers. A mailbox was bounded only by its count. The whole of it is run in one turn to work out the receiver's outlook.

**Fix.** A request may cover 100,000 outputs, and each output of its receivers 16 times more. A mailbox holds about 32 MiB, and all together 512 MiB, beyond which each keeps an equal share.
Each entry that is loaded or run feeds the watchdog, so a store that is already too full still opens. An outlook keeps no receipts of settings, with which each entry was compared.

**Cost.** Such requests are refused. A start with a full mailbox for 1,024 outputs still takes about a second for each such receiver.

**Test.** `BesideADeadRack.ARequestThatCoversItsOutputsOverAndOverIsRefused` and `LargeRequestsFillItsMailboxSoonerAndStopNoMute`.

The limit for all receivers was 512 MiB at first. That refused the 112th of Stenholt's 256 scenes while its racks were off, as [an earlier case](bug-R12-big-etcd-store-never-opens.md) showed, so it is 2 GiB. No test in the suite reaches it.
