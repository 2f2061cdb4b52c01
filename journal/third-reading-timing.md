# A third reading of the latest timing fixes

An independent reader tried the fixes that the second readers had made, with scripted sim nights and 840 fresh swarm seeds, and changed no product code.
"Before" is 49927d3.

| Commit | Verdict |
|---|---|
| 097faf0, a first night locks once it has every switch | **Broken.** The switches confirm the file's voters for good, though the missing hosts can come back beyond a later cut ([since mended](bugs/bug-island-confirmed-by-switches.md)). f04f0b1 says `holdover` there, and before it was broken too. A mend to try: let that confirmation last only while every switch is named. |
| 097faf0, added voters count after a restart | **Not enough.** A controller that comes over 3 s late does not end the false lock ([since mended](bugs/bug-added-voters-ignored.md)). Before, that night had only one lock, as added voters never counted. And on empty disks they cannot be seated without the first grandmaster ([since mended](bugs/bug-added-voters-lost-with-the-disks.md)). It held through blackouts and a split just after the apply. |
| 097faf0, shorter stock elections | Held: cables that come back before the trunk does, and a backup that dies or sickens after the leader's second failure. |
| 1cb3611, the PI servo | **Narrowed, not mended.** With wild stamps from power-up, 4 seeds of 200 break `time`, and 6 did before (`pi-locks-on-wild-stamps`). The default servo breaks none. |
| 291472a, 22d8ea7, slow passages and even delays | Held on two chains of five switches: no false lock, and no lock lost to an even delay of 20 s. The kernel's allowance was **only read**. The `lucky` filter never locks behind a long transparent trunk, nor did it before (`lucky-filter-behind-a-long-trunk`). |
| a3754e4, the margin under noise | Held, with bad stamps and opposite one-way delays from power-up, in 36 nights. |
| 143dfd1, b67c8a4, 3e23f4f, 411e4b3 | **Only read**, and run in the swarm. |
| 58ed6a5, and 097faf0's declaration before the first device | **Only read**, and of 58ed6a5 only its part in `timing`. |

Three swarm seeds failed, and all three pass on a build from before most of these commits. `--harsh --pi` 9413023 looks like the PI servo's bug, and is the only night with a short bound.
The other two are listed in `rare-nights-lose-sound-or-lock`, and were not traced.

| Changed test or rule | Verdict |
|---|---|
| f70cb86, `AnOrderToTakeOver…` | Stricter. Played through `rehearse`, its list of leaders is too long on seed 10 before, and on none now. It assumes that the list begins with the backup, as it does on all 16 seeds. Like the old test, it would pass if no order were ever obeyed. |
| 097faf0, `AFirstNight.WithNoController…` | As strict for its new night. But the `holdover` that it used to demand, with one device off, was what prevented the false lock in the first row. |
| 09ec498, the checker follows seats | As strict where a vote is real. A `holdover` planted in the evidence was caught with three seated spares and two applies that never arrived. It is now also caught on a first night, and beside added voters. |

Also seen: `election` is broken by a replaced voter's old box that stays on its cables and follows nobody, as it was before ([since mended](bugs/bug-replaced-box-stays-locked.md)). And the swarm's line for a replay left out `--voters`, `--sick-leaders` and `--stock`, which it now names.
