# An old SDP was taken to describe another sender's groups

**Seen.** A receiver that once had eight channels by their SDP was given other groups by `transport_params`. The route had eight channels, and replaced the crew's on outputs 5 and 6.

**Found by.** A tester of the clients, on real processes.

**Cause.** The file stayed staged, and described whatever groups were asked for.

**Fix.** A PATCH without a file unstages the active one, if it asks for other groups and does not name the same source. A file that has been staged since, or comes in the same PATCH, still counts.

**Test.** `test_the_active_sdp_does_not_describe_another_senders_groups`.

**Cost.** A client that follows a foreign sender to other groups must name its source, or give its SDP again.
