# `what-if` called a cut safe though an armed change needed that box

**Seen.** With a patch armed for later, `what-if power-off` of its sender said that nothing would go silent.

**Found by** an independent test of forecasts.

**Cause.** The forecast went through the monitor's traces, which cover only routes that sound.

**Fix.** Each route that a cue will add is traced as a backup source is, and judged by the same code. Its silence is `uncertain`, since the change may be withdrawn.

**Cost.** More answers are `unknown`.

**Test.** `test_what_if_considers_a_change_that_is_armed`, which was an expected failure.
