# `show keep` dropped the mutes and withdrawals that waited for it

**Seen.** A forked amplifier was muted, with the mute `pending`. Three seconds after `show keep` it sounded again. A waiting withdrawal went likewise, so its cue fired.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** The end of a fork emptied the mailbox of every receiver that was not live, since its entries were read by versions that the table passes over. That is true only of entries that depend on streams.

**Fix.** Withdrawals, mutes and other settings are queued again behind the version that ends the fork. An unmute or a gain that follows a dropped patch is dropped too, as it may be meant for that patch. The first version dropped even the unmute of a waiting mute, and so silenced a rack that was playing again; that unmute now stays.

**Cost.** None. Waiting patches and recalls still end as `unavailable`.

**Test.** `EndedFork.CompletesTheMuteAndTheGainThatWaitedForIt`, and the three after it.

An independent test then found that an unmute which ended an early mute also lifted saved ones, so an output sounded the feed that had been patched away. Such an unmute is no longer kept: `AMailbox.KeepsNoUnmuteOfASavedMute…`.
Nor is one that is wider than the waiting mutes, since the other side may have muted the rest: `AMailbox.KeepsNoUnmuteThatIsWider…`.
