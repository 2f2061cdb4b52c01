# The checker took minutes over a short night (W10)

**Seen.** A receiver was off for 23 s, through 240 edits, 20 armed changes and 10 applies. The night played in a second, and had no verdict after a minute.

**Cause.** Every open request was replayed at every turn. Cheaper replays had brought this night down to 10 s, but the work still grew with the square of their number,
and a later change to the rules for armed edits brought the minutes back.

**Fix.** With over 100 steps open, a new one is only added to the last result, and those that come into force within 100 ms share one replay. The night takes 4 s.
With that limit set to zero for a trial, 200 nights of the swarm with armed changes gave no new alarm.

**Test.** `test_changeover.py::test_the_checker_finishes_though_a_receiver_is_away_through_many_edits_cues_and_applies`. Its limit is on processor time, and is twenty times what it needs.

**Cost.** While a receiver has over 100 steps open, a route that has just been replaced there is allowed for up to 100 ms longer.
