# Review of the tests and checker rules that the quorum fixes changed

| Change | Verdict |
|---|---|
| `status` demands no lock from a declaration after an outage of over 1.5 s | Right: the old rule demanded the false lock of T1. Devices' statuses were rewritten to `unlocked` in the evidence after outages of 1 s and 1.4 s, and both were caught. After 1.6 s and 5 s they are excused. `time` is excused no more than before. |
| `StockElection.GivesTheLeadBackToTheBestDataset...` | Right, and stricter: it still checks the order of leaders, and now both no lock without a quorum and a lock with one. |
| `ADeclaration.ThatWasTrueExcusesNothingOnceTheVotersAreBack` | As strict. It gets its two locked halves from [an open bug](bugs/bug-T3-leader-with-other-voters.md), and will need another night if that is mended. |

All run in the sim, so none depends on the host's speed.
