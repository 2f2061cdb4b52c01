# An NMOS receiver that went from 8 channels to 2 left outputs 3 to 8 sounding

**Seen.** The old stream played on, as if the third receiver had it. Also, in an immediate bulk request a wide stream took the output of an entry that was listed before it.

**Found by.** An independent test of the clients and connectors.

**Cause.** An activation only added a route, and bulk entries were taken as listed.

**Fix.** It also removes what is left of the receiver's last activation, but for outputs that a neighbour or the crew has patched by then. The rest of a route of the crew's stays, since a client that patches one output of a PA should not silence the others. Bulk entries go from the lowest output up, as scheduled ones did. Overlapping entries are not refused: each gets its own output, just as if they had been sent one by one.

**Cost.** A narrower stream is refused at once if an output that it would silence is locked.

**Test.** `test_a_narrower_stream_ends_all_of_the_one_before_and_spares_the_neighbours`, `test_each_receiver_of_a_bulk_request_gets_its_own_output_whatever_the_order`.

That left [two cases](bug-nmos-narrower-stream-still-left-the-old.md).
