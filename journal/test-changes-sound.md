# Changes to existing tests, for the fixes to sound

| Change | Verdict |
|---|---|
| `ReceiverBench` can tell of a sound card's outage | It tells of none unless a test asks, so no old test is laxer. |

Those fixes changed no other existing test, and no rule of the checker or the swarm.
