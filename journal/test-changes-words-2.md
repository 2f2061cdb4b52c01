# Changes to tests of requests and last words, as another reader judged them

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `audit: any refusal ends the tries before it` | Yes. It counted a request that had been refused, and that no controller held. | Yes, but for one night: a retry that stays `pending` with no place in the log, after its id was refused once. `PendingRequests.*` plants the others, and each is caught. |
| `tests: a new id that looks like an old one plays` | Yes. It expected the refusal that was the bug. | Yes. It still tries 992 other contents, and now also checks what plays, and a lost store. |
| The routing model delivers to every device what is sent to all | It had no way to. | Yes. Each copy is lost, delayed or doubled by itself. |
| `two-ids-with-one-receipt` sends its first request to four receivers | With one receiver the bug is mended. | It shows what is left. |
