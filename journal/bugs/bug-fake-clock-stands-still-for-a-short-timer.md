# A test on the fake clock hung, with a controller's thread spinning

**Seen.** `test_outputs_are_within_100_us_after_10_s_and_no_bound_is_false` ran for minutes with its clock stopped, in one full run of the tests.

**Found by.** The tests.

**Cause.** Asio had a timer 3 µs ahead by the fake clock. The kernel's timer fired after 3 µs of real time, and Asio set it again. The fake clock advances only while every thread rests, so it never did. The product is not at fault.

**Fix.** On the fake clock, a timer file waits for at least a millisecond of real time, as a condition variable already does.

**Test.** None of its own. The loop was seen with `strace`.
