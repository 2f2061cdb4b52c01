# Security

This is the page as it stood shortly before 0.2.0, with every rule and its reason. [Today's page](../../docs/design/security.md) is shorter.

Who can do what, from where, and what is not defended. Nothing on the red and blue networks is encrypted.

## For a real show

1. Make [keys](#keys), and start every node with `--key FILE`. A node refuses to start with none, and a box refuses the show's.
   `--insecure`, or `CORVANE_INSECURE=1`, waives such refusals. With no keys, anyone on the networks can patch the show, or set its time.
2. Start the controllers with `--tokens`, and with a [certificate](#certificates). They listen beyond loopback only with both.
3. Have your etcd demand certificates on both its ports, and give the controllers `--store-ca`, `--store-cert` and `--store-key`. The etcd that `up` starts is on no network.
4. On real switches, turn on IP source guard and storm control for the edge ports. Ours have both.
5. Give visitors [a token for their zone](../../docs/manual/guests.md). Keep [OSC](../../docs/manual/show-control.md), whose passcode is not encrypted, off their network.

[`corvane deploy`](../../docs/manual/deploy.md) does the first three.

## Keys

```
corvane key new show.key
corvane key box show.key bar-amp gm-main
```

| File | Goes to | Holds |
|---|---|---|
| the show's | controllers, and `up` or `rehearse` | one secret for each generation, from which every other key is derived |
| a box's | that device or grandmaster | the key between it and the controllers, made for the name on the box; and the plant key, which is the same in every node and signs PTP and media |

`key new` also writes a `plant` line, which box files copy and changes of keys keep. Its number is mixed into every stream's SSRC, so two plants
with one show file do not play each other's sound. All of a plant's nodes must have the same number, or none.

A key file must have mode 600. A key is 64 hexadecimal digits, and one that is plainly not random is refused. No key is in
the show file, the store, an export or the API. A box keeps its key file when its device is renamed.

### Changing keys

1. If a box was stolen, take it out of the show first, with `--switched-off`, or [replace](spares.md) it. A box that is still in the show can fetch the new keys.
   One that was taken out is sent none, and is not waited for.
2. Run `corvane key change show.key`, and copy the file to every controller. They notice within a second.
3. Once every running controller has the new generation, the leader commits it as a version of the show. That needs most [keepers](live-show.md#versions-and-keepers), and so does retiring one.
   It then sends each node of that version its new keys, encrypted with its old. So an old store gives none to a box that has been removed.
   A node signs PTP with both generations and accepts either, so nothing loses its lock. It saves them beside its
   `--disk`, in `FILE.keys`, and never rewrites its key file.
4. Once every node of the show has saved them, the old generation is **retired**: it no longer signs PTP or commands.
   `corvane key status` names the nodes that this waits for. Until then a node that was away can return and play, even
   with no controller running, however many changes it missed: a box holds the oldest generation that is accepted, and its two newest. The leader gives that oldest one to a box with a new key file or a lost disk. Every switch of ours that is a boundary clock is waited for; the others never speak. On real interfaces the switches are other makers', and are not.

| To | Run, and copy the file again | Then a box that has only an old key |
|---|---|---|
| retire the old keys without waiting | `corvane key retire show.key` | fetches the new from the leading controller, and has no time until it does. Nor does sound pass between it and the others, since their [packet tags](media.md#forged-copies) differ |
| shut out someone who had the show's file | `corvane key retire --forget show.key` | needs a new key file. So does a box that loses its disk |

A node that loses its disk loses the new keys with it. Once the old are retired, it has no time until it reaches a controller. Give it a new key file to avoid that.
`key box` writes only the newest generation, so such a box has time once the controllers have handed that out. The store remembers what has been retired, and so does each box that has dropped a key.
A controller that has lost its store accepts the old keys only until it hears one of those boxes.

To give keys to a plant that runs `--insecure`, stop every node, and start each with its key. Disks and stores keep all that they hold.

## Certificates

```
corvane key tls desk 192.168.1.20     # each name and address by which the machine is reached
```

| File | Goes to |
|---|---|
| `machine.crt`, `machine.key` | that machine's controller, as `--tls-cert` and `--tls-key` |
| `authority.crt` | browsers, Prometheus, NMOS controllers, and the command line's `--ca`. A command also trusts `/etc/corvane/authority.crt` |
| `authority.key` | nobody. It signs the next certificate made in this folder, and its holder can pose as any site to a browser that trusts it |

`key tls` never replaces a `machine.key`: delete that first. For a second controller, copy the authority's two files to an empty folder, and give that as `--out`.

Certificates do not expire. If a machine or a key is lost, delete both of the authority's files, and replace every certificate.

## On a red or blue cable

| Someone who is | Cannot | Can |
|---|---|---|
| at a wall socket | send as a node of the plant, so cannot forge its streams; offer time, unless `election = "stock"`; patch; send over 5,000 frames a second that are not media; hold over 5,000 memberships | listen to any stream; fill that network's trunks by joining them all; announce streams by SAP; forge another guest's |
| on a host's cable | send as any other node; patch; offer time, if the plant has keys; exceed the same limits, except on a controller's cable | all that a guest can; cut that host off that network; forge the streams that this host sends, if they have no tags |
| on a trunk, or on real switches without source guard | patch; pose as one of our clocks, if the plant has keys | take that network down; forge a foreign stream, or one that has no tags; delay PTP |
| holding a box's key | command another device; speak to a controller as another node; learn another box's key | speak as that box, and so change what it plays; **sign PTP as any clock, and so set show time**; forge any stream whose sender's address it can use, or that has no fixed one |
| holding the show's key | crash a node by a message, as far as the fuzzers know | patch any device, and set show time |

- **A sender with no fixed addresses** proves each of its addresses by a [tag](media.md#one-sender) of 32 bits, made with the plant key.
- **Without tags, a forged packet can move its receiver's latency**, until a second after the forging stops. No device passes that on.
- **Media** is plain RTP, as AES67 and ST 2110 require. With keys, our packets have [tags](media.md#forged-copies), and a forged one is not played. A foreign stream can still be forged.
  Only the [guard on a switch's edge](network.md#the-edge) stops every forged packet.
- **Control messages** carry a keyed BLAKE2b tag over their show, sender, recipient and content, made with one box's key. A box takes only
  settings that name its present power-up, and a receiver takes requests only [after a fresh handshake](routes.md#why-nothing-acknowledged-is-lost). A controller believes only a status
  that echoes its own challenge. Both numbers are drawn afresh at each start, so nothing recorded earlier is obeyed after
  a restart. With keys, each life of a node must echo a challenge before its status reports count, and its address is then taken at once.
  Reports of builds before 0.1.0 have no echo, so a recording of those can mislead the alarms until the keys are changed.
  An update of keys names the box's present power-up too. One from such a build does not, and so can give no generation before the box's oldest.
  A beacon states its controller's addresses, and is dropped if it comes from any other. Any box could forge the release
  of a scene, which only makes receivers take sooner the changes that their leader has sent.
  Any box could also forge [a keeper's answer](starting.md#the-keepers-record), which only silences a device until a controller has confirmed it, or stop another's WAV files.
- **What a box can claim is bounded.** A keeper's promise beyond epoch 2^62 is not followed.
  The pieces of long messages take 32 MiB for each key, and 128 MiB in all.
- **PTP** is signed with the plant key, in a TLV that other clocks skip. An unsigned message is dropped if it has our
  extensions or one of our identities. A Sync cannot be signed, since linuxptp would refuse it. Its timestamp holds a 30-bit number that only the key can foretell, and it counts
  only once a signed Follow_Up repeats that number. A flood gets 4,096 guesses at each, and a lucky one is a single [bad stamp](timing.md#bad-stamps). The correction field is not covered, and no signature can stop a delay: either
  [shows as a disagreement](timing.md) between the networks. A transparent switch does not check signatures, so
  forgeries there can spoil that network's timing.

`tests/plant/intruder_test.cpp` puts an intruder on red, at a wall socket and then on a device's cable. It sends forged
RTP, a forged leader, IGMP, control messages and broadcasts, each alone and then all at once, at over 300,000 frames a
second. There is no gap, no wrong sample and no lost lock, and all 24 edits are acknowledged within 100 ms. That is in
the sim, where junk costs a node no processor time. `test_native.py` floods real processes, with plainer junk.

[`corvane switch`](../../docs/manual/switch.md) lets only its own user, root and those of `--user` plug into its sockets. Such a user can take any socket that is free, and is then on that host's cable, or on a trunk.
The switch copies each frame out of shared memory before it looks at it, and holds each host to [further limits](network.md#limits-on-a-host).

Native nodes may run on other makers' switches. The first two rows' limits on addresses, frames and memberships are then those switches' source guard and storm control, and without them
every cable is in the third row. `test_native_intruders.py` tries the rest on bridges that guard nothing: a controller and a grandmaster with no key or another plant's,
a box's key as another node's and as the show's, and a forged stream from the forger's own address and from the sender's.

## At the API, NMOS and the console

| Someone who is | Can |
|---|---|
| root, or the user who started the controller, without `--tokens` | do everything |
| another user of that machine, without `--tokens` | read everything. With `--insecure`, do everything |
| anyone else, without `--tokens` | nothing: it refuses to listen beyond loopback |
| a stranger, with `--tokens` | fetch the console's files, and the list of endpoints |
| a viewer | read everything |
| an operator | patch; inject faults, in the rig only |

- **Other sites' pages.** Without tokens, a request is refused unless its `Host` is a loopback name, which stops DNS
  rebinding, and its `Origin` is the controller's own or one of `--peers`. With tokens any page may ask, but has no token
  to ask with: there are no cookies, and the console keeps its token in the tab's session storage.
- **The console** sets no markup from data, runs under `default-src 'self'`, and cannot be framed. Its files are built into
  the program, and no path in a request ever reaches a file system.
- **Tokens** have 16 characters at least, are compared as SHA-256 digests, and are never logged. Give the command line its
  token in `CORVANE_TOKEN`, because other users can see `--token`. It never follows a redirection from HTTPS to HTTP,
  and sends a token only to the controllers that `--controller` names, or that their `--peers` name.
  Without `--insecure`, it sends none to another machine in plain HTTP.
- **Guesses.** An address, or a user of the controller's machine, may try ten different wrong tokens a minute. Then it gets 429, even for a right one.
  That never stops a token of 32 characters or more, one already used from there, or one from root or the controller's user.
- **To revoke a token**, delete its line. Within a second it is refused, and its event streams say no more. A service needs `systemctl reload`.
  A file with a mistake grants nothing new, but still revokes the tokens that it lacks. One that cannot be read changes nothing.
- **Slow and greedy clients.** A head holds 16 KiB, a body [has its limit](../../docs/reference/api.md#the-api), and each has 30 s. A body is read only after its token
  has been checked, and JSON nests 8 deep at most. Of 512 connections, the idle give way first, and then those of the caller who has most.
  A caller may have 96 MiB of bodies under way. With over 384 answers held for `wait_ms`, the oldest is given at once.
  A stream's reader is dropped when it is 4 MiB behind. A chunk's header holds 128 KiB, and the
  only `Transfer-Encoding` is `chunked`. A key in a show file has 16 dots at most, and a chain 255 switches.
  A file with tens of thousands of different tables is refused before it is parsed.
- **A flood of reads delays no change.** Reads are served one at a time, with the holders of tokens taking turns, and a change
  waits behind one at most. A caller may have 128 waiting, and then gets 429. `bench/flood` measures it.

## On and between machines

- A rig's control socket answers only its own user and root, and a command asks only its own user's plants. Root's also ask a service's, and another person's if `--plant` gives its process id.
  If another person's program has `127.0.0.1:8480`, a command asks that only when `--controller` names it.
- A rig's cables are on loopback, behind a token that only keeps accidents out.
- [Trunks](../../docs/design/trunks.md#sessions) between deployed machines are always encrypted and authenticated, with fresh keys at each start. A recording cannot be played into one, and moves no address.
  Each trunk's key comes from the show's and the names of its two ends. So a stolen machine opens only its own trunks, unless it ran a controller.
- **To change the trunks' keys**, [change the show's](#changing-keys) in `plant/show.key`, deploy again, and [restart the switches](../../docs/manual/deploy.md#after-a-change). They then accept both generations, so the order does not matter.
  Then run `corvane key retire plant/show.key`, and deploy and restart once more. After a theft, first take the machine out of the list, or give its replacement another name.
- A machine's switches have box keys, named `MACHINE.red` and `MACHINE.blue`. A change of keys waits for them as for any node. Every program in the group `corvane_ports` can plug into any free port there.
- A rig's datagrams [between machines](../../docs/lab/machines.md) are sealed with the oldest key in the show's file, and name the recipient's present start.

## Not defended

- **Eavesdropping** on media, control messages, overlays, or a rig's datagrams between machines. A hub sees all that it passes on.
- **One plant key for PTP**, as in IEEE 1588's own group keys. A stolen box can offer time until the keys are changed.
- **A change of keys is only as secret as the old keys.** Someone who has the old show key, and is on the network during
  the change, can learn new ones. Then make a new key file and give it to each box by hand.
- **A box that lies about the show.** A box with a key in use can claim to hold a later version of the show, and so
  hold up applies. It cannot forge that version. Its claim is dropped when its key is retired, if it is not in the show, and
  in any case by `key retire --forget`.
- **A rig's key between machines** is read when each starts. After `key retire --forget`, restart them together.
- **A stock election.** With `election = "stock"`, whoever announces the best clock leads. Clocks still only slew towards it.
  `refuse_clock` shuts a wall socket out. A `ptp_profile` implies that election.
- **PTP's management messages** are not signed. Anyone on the networks can read a clock's data sets, or forge an answer. None changes a clock.
- **An etcd of your own** is spoken to in plain HTTP, unless you give `--store-ca`. Whoever can write to it can patch, and can have a standby send
  clients anywhere. Our command line and console take no token there, but other clients may.
- **The NMOS registry** is spoken to in plain HTTP, and mDNS believes whoever answers. There is no IS-10.
- **A flood at a native node's own card**, beyond what its kernel can drop, or at the API's port, or at a hub's UDP port. Someone who can read a trunk's path can also keep it from connecting again.
- **Files.** Stores, disks and evidence have checksums against damage, and nothing against someone who can write them.
- **A machine that runs a member of etcd** can write the store, and so can patch.

## How it is tested

The program is built with the stack protector, fortified calls and full RELRO, and the unit tests with the library's assertions.
[tests/fuzz/README.md](../../tests/fuzz/README.md) has the fuzzers and the sanitizers, with their latest runs, and
[journal/hostile-input.md](../hostile-input.md) what they found.
