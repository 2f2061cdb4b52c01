# `box replace --emergency` never ended while one network was down

**Seen.** It stayed `pending` though the spare played on red. It should have ended as `unprotected`.

**Found by.** A tester of [the fix for replacements](bug-replacement-goes-by-its-routes.md).

**Cause.** The spare's proof asked for both networks, whatever the request.

**Fix.** In an emergency one network is enough, as for a patch.

**Cost.** None.

**Test.** `ShowEdits.AnEmergencyReplacementMakesDoWithOneNetwork`.
