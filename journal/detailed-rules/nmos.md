# NMOS

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/reference/nmos.md) is shorter.

With `--nmos`, the controller presents the show through AMWA IS-04 v1.3 and IS-05 v1.1, on the port of its own
[API](../../docs/reference/api.md) and under the same rules: a viewer's token reads, and an operator's patches. Without it, none of this runs.

| `--nmos` | Also |
|---|---|
| `serve` | nothing: it only answers |
| `http://HOST:PORT,…` | registers with the first of these registries that works |
| `mdns:INTERFACE` | finds registries by mDNS, on that interface and no other |
| `dns:DOMAIN` | finds them by unicast DNS-SD, through the machine's resolver |

```
corvane up shows/club.toml --api 127.0.0.1:8480 --nmos serve &
nmos=localhost:8480/x-nmos
id() { curl -s $nmos/node/v1.3/$1 | jq -r ".[] | select(.label == \"$2\").id"; }
curl -s $nmos/connection/v1.1/single/senders/$(id senders talkback)/transportfile |
  jq -Rs '{master_enable: true, activation: {mode: "activate_immediate"}, transport_file: {type: "application/sdp", data: .}}' |
  curl -si -X PATCH -d @- $nmos/connection/v1.1/single/receivers/$(id receivers bar-amp:3)/staged
corvane route list bar-amp
```

## What is what

| NMOS | Here |
|---|---|
| the node | The show. Only the leading controller registers it, and a standby redirects. `--advertise` sets its address. |
| a device | A device. Ids are made from names, so they outlive restarts and are the same at every controller. |
| a source, flow and sender | A stream. The show file fixes its addresses, and the constraints say so. It cannot be turned off. |
| a receiver | An output, such as `bar-amp:3`. A stream goes on the outputs from there on, as far as they reach, in place of whatever fed them. A route belongs to the receiver of its first output. A narrower stream ends all that its receiver's own activations patched, but for the outputs that anyone else has patched or recalled since, even with the same channels. |
| the two legs | Red, then blue. One of the show's own streams is always taken on both. An SDP with one section is for red, unless it has `a=mid:blue` or `blue-only`. |

An activation keeps the delay that the crew gave each output, up to its own time, and so does disabling a receiver and enabling it again.
Where the delays differ the stream becomes several routes, which all belong to the first receiver. Only multicast is received. A stream that is not the show's
should have its SDP staged. Without one it is presumed to be one channel of L24, or pictures like the show's first. A
wrong guess would be noise, so such sound plays only while each packet lasts until the next one's timestamp.
A group of the show's plays the show's stream only if any `source_ip` is its sender's: the address in the show, or else one at which the controller last heard it. Any other is refused.
The active SDP is unstaged when `transport_params` alone ask for other groups, unless they name its source.

A receiver that is given the stream that it has, or had when it was disabled, keeps the crew's choice of channels, its backup source and a foreign stream's name, even if an apply has changed or moved that stream.
That is cut to the channels and outputs that are left, and refused if its first channel is gone.
A route that another receiver's activation has cut short gets back the outputs that are free when it is connected or switched on again.
One that had all of its stream, and was disconnected while that grew, grows in the same way when the client names it again.
Where one of the show's streams plays, `sender_id` names it, whatever was staged. After a failover, `/active` describes the backup source and `/staged` the first.

## An activation is not an acknowledgement

It is a request like any other, with a line in the log. `/active` is read from the routes that the receiver has been given, so it follows the crew's
patches and outlives the controller. It is 503 while a new leader has not heard a receiver that has a change pending, or whose routes the store may have lost.
An activation is made from the receiver's present routes. So until a new leader has heard that receiver, an immediate one is 503 and a scheduled one waits.

- **Immediate.** The answer waits up to 0.7 s for both networks' proof. 200 then means only that the receiver has
  the route in its table, for which the answer waits up to 4 s more. The header `Corvane-Outcome` says `acknowledged` or `pending`, and `Corvane-Request` gives the id to
  follow at `/api/v1/requests/`. A refusal, such as for an overloaded link, is 400 and changes nothing. 500 means that it
  is not active, and says why: if it is `pending`, because the receiver or the store is away, it may still complete by itself.
- **Scheduled.** Times are show time, and name a stamp, which is heard one latency later. It can be cancelled until 1 s
  before, or 2 ms for each if over 500 are for one time. Then it goes to the receiver, and the answer is 423. The 202 and a cancellation's 200 come only once the store has them, so both outlive a restart and
  a change of leader. It means the sender and the receiver that it was made for, even if they are renamed or the stream moves, and never a new one that has their name.
  One that falls due while no controller leads, or while the leader is paused, is applied late, and in order, unless its own outputs have been
  patched since, even with the source that they had. For a cue that must fire on time without any controller, use `--at`. If it is refused when its time comes, the receiver gets a new version, its [monitor](#health) has the reason as `failedActivation`, and the crew gets the `activation` alarm.
- **Bulk.** Up to 2,000 entries, each of which succeeds or fails by itself. Those for one time switch on one sample. They take effect from the lowest output up, so each receiver gets its own output, and cuts a wider stream below it short.

The store keeps `/staged`, `/active` and what a disabled receiver had, so they outlive a restart and a change of leader. Staging is answered once it is saved, or with 500 after 5 s.
A controller that is [told to take over](routes.md#one-leader) from a store of its own has only the routes, and so has one whose store proves old. Stage and schedule again there.

## Health

`/x-manufacturer/monitors/receivers/ID` and `…/senders/ID` give BCP-008's statuses, under its property names. A status
gets worse as soon as the controller hears of it, and better after 3 s. `overallStatus` is the worst, or `Inactive` without a route.

| | Healthy | Partially | Unhealthy |
|---|---|---|---|
| `linkStatus` | `AllUp` | `SomeDown` | `AllDown`, or not heard |
| `externalSynchronizationStatus` | locked | holdover, or a new grandmaster | unlocked |
| `connectionStatus` | acknowledged, and no leg loses packets | pending, unprotected, or loss on one leg | a gap, or nothing arrives |
| `streamStatus` | it plays | damaged pictures | nothing arrives |

This is the vocabulary, not conformance: that needs IS-12. There is no grace after an activation, and a sender has only the first two.

## Running AMWA's suites

The results, with the reason for each failure, are in [interop.md](interop.md#nmos).

Run the tool **only in a network namespace** with a default route, since it sends mDNS and binds every address.
It sends `Origin: null`, which a controller without tokens refuses. So use `--tokens`, and have the tool send the bearer token.

```
corvane up SHOW --api 192.168.77.1:8480 --tokens tokens --insecure --nmos mdns:lan0   # SHOW has no routes, and starts now, in TAI
python3 nmos-test.py suite IS-04-01 --host 192.168.77.1 --port 8480 --version v1.3
python3 nmos-test.py suite IS-05-01 --host 192.168.77.1 --port 8480 --version v1.1
python3 nmos-test.py suite IS-05-02 --host 192.168.77.1 192.168.77.1 --port 8480 8480 --version v1.3 v1.1
```

`tests/blackbox/test_nmos.py` checks the rest: what really plays, a network that is down, a restart, and hostile requests.

## Missing

- The node does not advertise itself for peer-to-peer use, and there is no IS-08, IS-10 or IS-12. A client beyond
  loopback must be able to send a bearer token.
- An interface's `port_id` is the rig's MAC address, also on real interfaces. There `interface_ip` and `source_ip` are 0.0.0.0,
  unless the show gives the device's `red_address` and `blue_address`. Without those, `source_port` is 0 until the controller has heard the device on both networks.
  It changes with the device's addresses, and the sender then gets a new version.
- It has not met a real registry or a real control system, and has not been tried with several controllers or on a big plant.
