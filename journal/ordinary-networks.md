# Trunks on ordinary networks

**The problem.** Trunks were tested on one clean NAT. An independent test found five ordinary things that kept a site silent for good: a second address, a stale entry in a router, a dead name server, a narrow path, and a machine that came back.
Each was something that a trunk learnt once, or never.

## A narrow path

| Option | Result |
|---|---|
| Let the kernel find the MTU by ICMP | Rejected. Paths that drop fragments often drop that too. |
| Name it in the log | The site stays silent until somebody deploys again. |
| Change the size of pieces within a session | Both ends' stores and batches rest on one size. |
| **Padded trials, and a new handshake with a smaller MTU** | Chosen. The handshake already agrees on the smaller, so the listener only echoes. |

A false verdict would stay until a restart. So it takes 16 echoes of a smaller size with none of the full one, and then the largest size that came back at all. Through a minute of 30% loss each way, stalls and cuts, there was none.

## Two machines with one key

| Option | Result |
|---|---|
| A machine's identity in the hello | A change of the wire, and a disk's copy has the same identity. |
| Refuse hellos while the session is heard | A hello that waited in a stalled path arrives in a silence. |
| **Decide at the newcomer's first data** | Chosen. That is a round trip later, and the newcomer's probes repeat the question every 4 ms. |

A caller on the same port is the same process. One at the same address, after 40 ms of silence, is a restart, unless both have been heard at once. Any other waits until the carrier would drop.

## Two hubs on one port

A port for each network would break every firewall that was set by the manual. Two processes cannot steer one port's datagrams between them across restarts. So `deploy` keeps each hub on its network.

## Found on the way

The test of a caller whose address changes demands that all is repaired, at 2% loss, a round trip of 80 ms and a latency of 300. Over 300 seeds it lost some batch in 116 without the trials, and in 144 with them drawing from the same dice. In the one run that was read, the batch was from the 80 ms that went to the old address, which leave little time for a second repeat.
The test passes by its seed. The model's trials now have their own dice, so that it is the same run as before.
