# A second reader's verdict on the changed tests of sound

| Change | Verdict |
|---|---|
| Captured packets are placed by the receiver's life that is judged | Right, and as strict. In the night that showed it, single losses were planted at nine places before the restart: the old and the new checker caught the same five, and excused the same four, all within 1.1 s of the sender's first packet. |
| On a real show, muted and overrun packets did not play | Right. A `muted` gap over played packets still breaks `gaps` if the outputs were never muted, which now has a test that fails without the change. Such evidence cannot disprove an `overrun`. |
| Muting is judged from the first lock, and then only for what was held at the unlock | Stricter than before, when nothing was judged. Planted and caught: muting 5 ms late, muting while locked, and muted packets with no report. Not judged: a device that ignores the setting from its power-up, and runs with an apply. |
| `test_changeover` delays by 1 sample and not 10 | As strict: the assertions are the same. Its setup still fails, loudly, if a change moves the switch onto 2 samples of 48. |
| The replayed foreign packets hold other sound | Stricter. |
