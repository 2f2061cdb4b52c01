# A grandmaster with a fresh key file gave no time to a box that had been away

**How it showed.** A change of keys waited for a wedge that was off. The grandmaster was replaced by a spare with a new key file. The wedge returned while no controller ran, and was silent.

**Found by.** A reviewer of the fix for a new key file that revived a retired key. That fix caused it.

**Cause.** `key box` writes only the newest generation, and only a full box took an older one from the controller.

**Fix.** A box with room takes the oldest accepted generation too, while it has dropped none and has loaded no saved keys. So a recording of that update is of no use once the key is retired.

**Cost.** After a lost disk, such a recording can give a box the retired key until a controller next hears it. [That is mended](bug-recording-revives-a-retired-key.md).

**Open.** The box must hear a controller first, as `new-key-file-shares-no-key` shows.

**Tests.** `KeyChange.ABoxWithOnlyTheNewestKeyIsGivenTheOneThatAnAbsentBoxHas`, and `OldKeys.ARecordedUpdateGivesARetiredKeyBackToNoBox`.
