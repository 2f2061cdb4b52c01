# An unmute sounded the old source while a swap waited

**Seen.** An output was muted, and swapped to a desk that was off. An unmute and a gain of 6 dB were acknowledged, and the old source sounded.

**Found by.** An independent test.

**Cause.** The level was held down until the next switch had taken hold, even if that switch left the old route playing. The hold was also only in memory.

**Fix.** The hold lasts until a switch takes the source away. The outgoing route keeps its own level in the table, so the hold outlasts a restart, and the listings show the new level as pending. The checker now demands this.

**Test.** `OneRack.AnUnmuteWaitsForTheNewSourceEvenThroughARestart`, `ShowEdits.AnUnmuteUnderASwapWaitsUntilTheNewSenderIsOn`.

**Cost.** Such an unmute is `pending` for as long as the new sender is off. Its reason names the stream.
