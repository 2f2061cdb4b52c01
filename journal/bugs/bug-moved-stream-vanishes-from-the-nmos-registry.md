# A stream that moved to another device vanished from the NMOS registry

**Seen.** The registry refused its source, flow and sender with 400, and dropped them with the old device. A sender also kept its version when an apply changed its packet time.

**Found by.** An independent test of the clients and connectors.

**Cause.** IS-04 lets no resource change its parent. A version followed only the resource's own fields, and the SDP has more.

**Fix.** A resource that has moved is deleted and registered again. A sender gets a new version with each new SDP.

**Cost.** One more request for each resource that moves.

**Test.** `test_a_registry_follows_a_stream_to_another_device_and_another_packet_time`, against a mock with that rule.
