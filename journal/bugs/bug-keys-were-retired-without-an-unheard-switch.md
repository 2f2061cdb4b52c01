# Keys were retired without a switch that this run of the controller had not heard

**Seen.** Blue's switch was off while the controller restarted and the keys were changed. `key status` said that all were up to date, and blue then gave no time.

**Found by.** An independent test.

**Cause.** On real gear an unheard switch was taken for another maker's. [The earlier fix](bug-W7-keys-retired-without-a-switch.md) held only in rehearsals.

**Fix.** The store keeps which switches have ever reported. If any has, the old keys wait for every boundary switch, and `key status` names those that lack the new. See [the design](../what-outlives-a-disk.md).

**Test.** `SwitchKeys`, `OldKeys.TheOnlySwitchOfOursIsWaitedFor…` and `test_switch_keys.py`.

**Cost.** A plant with both kinds of switch ends each change with `key retire`. One with only other makers' retires 1.6 s later. One field in the store.
