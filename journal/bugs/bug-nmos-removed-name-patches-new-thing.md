# NMOS activations of a removed stream or receiver acted on a new one with its name

**Seen.** After one apply had removed `mix` and `sub` and another had added new ones, activations that were made for the old ones patched the new.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The addresses were matched against removed streams too, and the request was then made by name. A removed receiver's activation was never dropped.

**Fix.** An activation is bound to its stream's uid when it is made, and is refused if that stream or its receiver has gone. So is an SDP with a removed stream's session. A request is not made if the show has changed since its names were looked up.

**Test.** `test_an_activation_follows_a_stream_that_moves_and_never_a_name_that_is_reused`.

**Cost.** One more field in a stored activation. An immediate activation that crosses an apply is answered 503, and a scheduled one is tried again.
