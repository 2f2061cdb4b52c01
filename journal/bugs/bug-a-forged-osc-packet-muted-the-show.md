# A forged OSC packet muted the show

**Seen.** KB62. One UDP packet with a desk's source address recalled a scene, or muted every output.

**Found by** a reading of the project's own records.

**Cause.** The address was all that named a sender. OSC has no authentication of its own.

**Fix.** A desk on another machine must begin each address with a passcode, from `--osc-passcode FILE`. Any desk can send a fixed address, where few could sign a packet or answer a challenge. A packet without it changes nothing, not even the port that gets the reports. It is no API token, since it crosses in the clear. Senders on loopback needed none at first, which [was a gap](bug-any-local-user-unmuted-by-osc.md).

**Cost.** Each cue's address must be edited once. Whoever can read the desk's packets still learns the passcode.

**Test.** `test_osc.py`: `test_a_packet_from_the_desks_address_without_the_passcode_changes_nothing`, and `test_every_desk_needs_a_passcode_that_cannot_be_guessed`.
