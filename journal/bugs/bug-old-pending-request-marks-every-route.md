# A request left pending under 0.1.0 made all its receiver's routes pending

**Seen.** After an upgrade, routes that had been acknowledged were listed as `pending` for as long as one other stream stayed away.

**Found by.** An independent test of upgrades.

**Cause.** A receipt of format 3 does not list its outputs, so it was given all that had routes.

**Fix.** It gets those of its cue, or of the store's record of the request. A disk alone cannot tell, so there the request still waits for every route, but a route that is proved is listed so.

**Cost.** None.

**Test.** `test_a_random_patch_with_video_and_a_foreign_route_lists_as_it_did` compares each route's standing.
