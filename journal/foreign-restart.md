# Following a foreign sender that restarts

**Problem.** Much AES67 gear picks a random RTP offset each time that it starts. A route keeps its own copy of the SDP, so after the sender's restart its packets
were hours from their time, and the route was silent until somebody patched it again.

| Option | Verdict |
|---|---|
| Treat it as a sender with its own clock | Plays again, but each receiver starts its own count, so arrays are apart by their paths' difference. |
| The controller hears the new SAP announcement and patches again | Exact. But it needs a controller, and lets an unauthenticated packet write to the store. |
| The receiver hears SAP, and uses an announced offset only when the old one has failed and the packets fit | **Chosen.** Exact, with no controller. A forged announcement cannot move a stream that is playing on its described offset. |
| The receiver keeps the packets' least age, and finds the offset that gives the same age | **Chosen too**, for gear without SAP and for the 30 s until its next announcement. With 300 µs of jitter it found the exact sample. A sender that came back 500 µs slower played 24 samples late, until it was announced. |

Only the last two were built. The estimate needs a new SSRC, so that a step of the sender's own clock is not taken for a restart. A receiver that starts
after the sender's restart has no age to keep, and waits for an announcement.

**PipeWire** reads only the last `c=` line of a two-leg SDP, so on red it joined blue's group. Putting the local leg last would break gear that reads the first.
Each network now also carries an announcement with its own leg alone. That doubles the SAP packets, to four for each stream every 30 s.
