# The checker blamed the routes of an older disk that no controller could reach

**Seen.** A wedge began a night with a disk older than the store, and was cut off from the controller for 9 s. It rightly played that disk's route, unconfirmed, and the report said "ran a route that nobody asked for".

**Found by.** A reviewer of the fix for [an older disk](bug-second-night-with-a-lost-disk.md).

**Cause.** That fix put the old routes in a stage before the run, which nothing ever read. Its test passed because the controller answered before the device had a time.

**Fix.** They are among what a stale table may play. That is allowed only while the device says unconfirmed, and until it has been in touch for 1 s.

**Cost.** None.

**Test.** `test_an_older_disks_routes_may_play_until_a_controller_is_heard_and_no_others`, which also plants a route that neither table has.

**The same fix's rule for a hole in a controller's records held.** A wrong route beside a hole is still caught, and so is a box that left its place 3 s before one
(`test_a_hole_in_the_controllers_records_excuses_neither_a_wrong_route_nor_an_earlier_leaving`). A hole within 2 s after the leaving leaves it unjudged, and the report says so.
