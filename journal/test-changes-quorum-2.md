# Changed tests and checker rules: seats, declarations and islands

| Change | Verdict |
|---|---|
| `status` demands no lock of a part that has only files | Too lax: it excused any night with a device off. It now demands the lock when the part has every switch with devices. The rest looks the same as a false lock, to every node. |
| A leader's own lock does not show that its part knows the voters | Right. A leader says locked with only a file, so it proves nothing. |
| A declaration ends when a forgetful clock starts during an outage | Right, by reading. That night looks the same as one in which the voters came back meanwhile. |
| `ADeclaration.ThatWasTrueExcusesNothing…` uses another file | As strict. It still has two locked halves, and still demands that `time` is broken. |
| The model of stock switches has voters, and floods votes | Stricter: the islands' test is enabled, and checks which side locks. |
| The planted defect `tie-is-a-majority` moved | The same defect, in the rule's new place. It was not run. |
| `Voters.CannotBeAddedByAnEdit` was split | As strict. The refusal is still demanded, and the apply that was only let through must now add the voters. |
| New here: the checker follows seats (`audit/seating`) | Laxer for a spare that cannot be seated and for a replaced box, which gave false alarms in three nights that are now tests. Stricter for added voters, whose side must now lock. Nobody else has checked this. |
| Changed here: `AFirstNight.WithNoController…` | Its night with one device off demanded `holdover`, and now locks. The test has a zone off instead. |
