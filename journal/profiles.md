# Named profiles, management messages and traffic classes

## The Announce rate

AES67 allows one Announce a second at most. We sent eight, and every pulse's claim travelled in one.

| Option | Verdict |
|---|---|
| Slow the whole pulse to the profile's rate | No. Every timeout, lease and warrant is a few pulses, and the allowance for heat grows as the square of the interval. Not built. |
| Keep eight, as both daemons accept it | It is outside the profile, and a real switch may police the rate. |
| **Announce at the profile's rate, and send the claim of each pulse between in a Signaling** | Chosen. Our clocks see no difference. The same message hides a claim from stock clocks, which the [no-loop rule](stock-switches.md) needed. |

With no profile named, every pulse still has its Announce, and messages keep their sizes, so the swarm's seeds keep their nights.

A profile implies the stock election, since both require IEEE 1588's. `election = "show"` beside it keeps our votes, for transparent switches.

The first AES67 plant in the sim broke `status`: it took 10.81 s from cold. A grandmaster listened for five Announce intervals and a margin. A stock
port is silent for four at most, so it now listens for those and 625 ms.

**Not done:** obeying a master's `logMinDelayReqInterval`. A link's model takes whole exchanges, so one Delay_Req a second would be one measurement a second,
and no lock. It needs a model that also takes lone Syncs.

## Management

The data sets are read-only: the show is the one source of settings, and PTP's management has no authentication.

- Answers are not signed. Reading linuxptp showed that `pmc` prints nothing of a message with a second TLV.
- One multicast GET reaches every clock, and a wall socket lets in 5,000 frames a second. So a clock answers 20 a second, and our switches pass no request on.
- ST 2059-2's metadata is a management message too. A switch passes it on only from the port that it follows, and a host never does, so it cannot circle.

## Audio marked 46

AES67 marks the clock 46, and Dante marks audio 46. Our modelled switches went by the mark alone, and put such audio ahead of control, in PTP's queue.

| Option | Verdict |
|---|---|
| Move our clock to 56 | No. 46 is AES67's, and another maker's PTP at 46 would then be audio. |
| Remark at the edge of the native world, and keep the model on fixed marks | The least code, but a capture of a rehearsal would show other marks than the show sends. |
| **Know PTP and control by their ports, and the rest by the show's marks** | Chosen. |

This flatters a real switch that goes by marks alone. Beside such gear the show should say `dscp = { timing = 56, audio = 46 }`.
