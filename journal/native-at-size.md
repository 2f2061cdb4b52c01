# 600 installed devices on one machine

**The problem.** With `--native`, Stenholt's devices never got a time to play by. All runs here are `shows/stenholt-light.toml` at 100 ms, on a 32-core
virtual machine, one run each. **Other work shared the machine in all but one**, so the rows show the order of things, and not each change's own gain.

| After | A quiet night of 25 s |
|---|---|
| IGMP reports go only up the tree | Nothing plays. Raising the carriers takes 16 s. Devices that hear nobody all serve, and 60% of our time is in the kernel's receive path. |
| Carriers are raised beforehand; devices serve in doubling rounds, and not without a time | The storm is gone, and nothing plays. The grandmaster's own thread carries each message to 600 nodes and wakes them. It manages 5 pulses a second, and each Follow_Up is too late. |
| The same with `--grace-ms 375` | Nothing plays. |
| Devices look for control every 25 ms, and for media every 6 | 2.1 of 11 million packets play. |
| Delay requests by unicast | All play after 4.6 s, and 99.1% of packets play. But no device follows the grandmaster for 15 s. Two more runs played 25% and 59%. |
| Devices run at a lower priority than grandmasters and the controller | Beside 25 busy cores, 38% play. **On the idle machine, all play after 4.1 s and 99.3% of packets play**, on 25 cores. No gap is logged after the start. Outputs are up to 1.4 ms apart. |

That last night still breaks `play` and `gaps` as it starts: routes begin late, and 32 of those waits are not reported.

**Changeover fails** (seed 12335, beside other tests). It takes 12.6 GiB and all play after 5.2 s, but only 47% of packets play, and `play`, `gaps`, `election` and `status` break.
`ack` and `keep` hold. Bad-night was not tried.

## What it costs

A sender with 20 receivers takes about 40% of a core, since its own thread runs every bridge and veth: 10 µs for each copy. So `main-feed`, with 300 receivers, would need six cores in one thread.
The full show cannot run on these bridges until forwarding moves off the sender's thread, as by threaded NAPI on each uplink. That is not tried.

## Wrong guesses

- Unicast was first allowed only for a clock whose ballot had no vote. That left nearly every request multicast, and we tuned four runs believing otherwise. A test that counts the requests on a cable found it.
