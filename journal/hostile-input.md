# Hostile input

Until now every byte that a node had seen came from another of our nodes, at worst with a bit flipped. Three things were
tried against that: an intruder in the sim, fuzzers, and a reading of the code as an attacker.
[tests/fuzz/README.md](../tests/fuzz/README.md) has the run counts, and [docs/security.md](../docs/design/security.md) the result.

## An intruder on one network

The flood tests all passed, because their junk never parsed. So `tests/plant/intruder.cpp` was written first, and run
against the code as it stood, from a wall socket on red, for 5 s during which the crew made 24 edits:

| Attack | Before | After |
|---|---|---|
| the next RTP packet, under the sender's address | **`play` broken**: thousands of packets with the wrong content on every amplifier, and no gap reported | no harm |
| a leader with a later seniority and another time | the amplifier watched, two switches away, lost its lock | no harm |
| joins for 30,000 groups | 12 of 24 edits acknowledged: the trunks' tables were full | 24 |
| control messages under the controller's address | 21 of 24: switches sent the devices' answers to the intruder | 24 |
| broadcasts in the timing class | no harm in the sim, which charges a node nothing for them | cut to 5,000 a second |

The first is the one that matters. *Two networks protect against loss, and double the ways in for a forgery*, because the
first good copy wins and a forger can always be first.

| Against forged media | |
|---|---|
| wait for both copies, and compare | costs the skew window on every packet, and cannot say which is right. Not built |
| a tag on each packet | the only defence on a trunk. But it is a keyed hash on each of 4 million deliveries a second, and other people's gear sends none. Not built |
| **check the source at the switch's edge** | two comparisons a frame, and it is what real plants do. Built. It cannot help a trunk, or a sender's own cable |

For time, the edge is not enough: devices and grandmasters may rightly offer it, so a forger on their cable looks the
same. PTP is 50 messages a second on a port, so there a signature is cheap, and a show with a `key` has one. It takes 26
bytes, and the longest message had no room, so a path now holds 38 clocks and not 42. A wall socket may no longer offer
time under our own election, which covers a show without a key.

Wrong guesses. "Other clocks skip a TLV": when the tests among stock clocks were given a key, ptp4l 3.1 called every Sync a
bad message. On a Sync the signature now trails the length that the header gives. The first forged leader did nothing, and looked like a pass: it claimed seniority 0, and the later wins. The
first limit on memberships at the edge, 2,560, broke a test in which one host rightly joins 4,700.

## What the fuzzers found

Random bytes never get past a checksum or a tag, and a node that has just been made has no state to corrupt. So the
harness mends checksums, signs with the key, and brings each node to mid-show by playing it a tape of its own input from
the sim. A live plant that is fed for ever would be faster, but a finding in it could not be repeated. Seeds are recorded
at each start, so they follow the formats, and the corpus holds only what once broke something.

| Target | After | Finding | Test |
|---|---|---|---|
| `stored` | 14 runs | A table that named a stream which it did not describe **stopped the controller at every start**. The same message stopped any device, and needed only the key, which by default is the show's name. The decoder checked form and not meaning | `Codec.ATableThatNoDeviceCouldPlayIsRefused`, `AWordThatIsNotInTheListIsRefused` |
| `device`, `switch`, `grandmaster` | 1 min | A leader more than 53 days away made the length of the slew overflow. On x86 that gives the shortest length, so the clock would have **jumped in 125 ms**. A stock grandmaster with a wrong calendar could do it | `Steering.ALeaderThatIsYearsAwayIsStillOnlySlewedTowards` |
| `tie_line` | 300 runs, then 2 min | Overflow on an absurd time from another machine, in a piece and then in the minutes | its corpus |
| `sdp` | seconds | A name cut to 64 letters at a space changed when it was read again | `Sdp.ALongNameThatIsCutAtASpaceReadsTheSameAgain` |
| `show` | minutes | A switch's name of 57 to 60 letters loaded, but its export did not | `ShowFile.ASwitchWhoseNameCouldNotBeListedWithItsColourIsRefused` |
| `evidence` | seconds, each | The checker overflowed on an absurd clock reading, on an absurd packet number, on samples of a video stream, and on a clock from before 1970 | `Line.ATimeBeyondAllReckoningIsRefused`, `Cadence.AClockFromBefore1970WaitsForTheFirstPicture`, `test_check.py`, its corpus |

No target found a read or a write out of bounds. The parsers had been written for hostile bytes, and the code behind them had
not been written for hostile *values*. Two of the findings came from round trips, and would never have crashed.

## What the sanitizers found

Address and undefined-behaviour checks found nothing in the ordinary tests. ThreadSanitizer made one report: the show log's
logger was freed while its writing thread still ran. A reference count inside spdlog, which is not instrumented, very likely
made that safe; ending the thread first was a change of two lines, and needs no suppression.

Its slowness found more than its checks did. A test with 50,001 edits timed out, because nlohmann's parser takes quadratic
time over a list of objects when it is given a callback, and ours used one to bound the depth. A body of a million `{}` held
the API's only thread for longer than we would wait, which was 15 s; it now takes 0.7 s (`RequestReader.AMillionEmptyEditsAreRefused`).
The fuzzers could not have seen that: their inputs end at 4 KiB.

Clang 14 could not compile the tree. It cannot use GCC 12's views and subranges, nor make an aggregate from parentheses:
about twenty places were rewritten. A rig's node touches every page that it has mapped, which under a sanitizer is terabytes,
so there it does not.

## What the reading found

- 512 strangers who each began a `GET` with a body kept every operator out, and could have the controller hold 4 GiB. So
  could one viewer with 512 event streams. Only silent connections had been made to give way (`CrowdedServer.*`).
- One replayed bulletin from a life that the controller had not known, as after its own restart, was taken for a reboot.
  The living node became the "former" life, and was ignored until it rebooted
  (`Noticeboard.AReplayFromAnUnknownLifeDoesNotSilenceALivingNodeForGood`).
- Any local user could take a plant's socket name, and tell another user's commands where to send their token
  (`ControlSocket.NobodyIsAnsweredByAnotherUsersPlant`).
- Cross-origin requests, DNS rebinding, token comparison, paths and replay of directives were already defended.
