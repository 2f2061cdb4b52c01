# Sharing time with linuxptp 4 and ptpd, with keys

Keys became the default, and two peers that users really run stopped working. linuxptp 4 called every Sync a bad message. ptpd as leader
answered no Delay_Req. We knew from running both against an installed plant.

## A Sync that both versions of linuxptp take

The signature trailed the Sync's `messageLength`, because linuxptp 3 refuses a Sync whose length takes in a TLV. linuxptp 4 reads all that
follows any message as TLVs, which must add up to that length. Only a Sync of exactly 44 bytes suits both.

| Option | Verdict |
|---|---|
| Two Syncs, one signed and one plain | No. linuxptp 3 would log eight bad messages a second, and many cards stamp one departure at a time. |
| A plain Sync, matched to its signed Follow_Up by `sequenceId` | No. That number can be foretold, so anyone could send the Sync early. [It was a bug once](bugs/bug-unsigned-sync-taken.md). |
| A short signature in the Sync's timestamp | No. There is room for 30 bits, and during a change of keys a clock signs with up to three. A forger could also guess at line rate. |
| The four reserved bytes of the header | No. Some PHYs write their own stamp there. |
| **A nonce in the timestamp's nanoseconds, which the signed Follow_Up repeats** | Chosen. |

The standard lets a two-step Sync's timestamp be a second out, and ours is within half of that. The follower keeps up to 4,096 Syncs that no Follow_Up has
named. So a forger has at most 4,096 guesses in 10⁹ for each Sync, however fast it sends: one success in eight hours of flooding. That makes one exchange too short,
which is ignored as a bad stamp; eight in a row would be needed. To push the true Sync out, it must send 4,096 between that and its Follow_Up, which is 3 ms of a full 1G link.
The first design kept four, as before, and four forgeries would have stopped all time.

The cost: a forged Sync is no longer counted as malformed, and a node of the earlier build refuses a plain Sync. We added nothing for those.
A plant of `a2dd138d` with keys, two grandmasters and two devices was upgraded one node every 10 s, once in each order. With the grandmasters last, every node kept its time, and only the
restart of the sender or the receiver cost sound. With them first, as the manual then said, both devices lost their source until they were upgraded, and played on by their own crystals.

## Fewer Delay_Reqs

ptpd drops an event message of over 300 bytes, and ours had 302 or more. A stock master reads none of our TLVs, so it now gets none.

Obeying one Delay_Req a second had been tried, and lost the lock: after 1.15 s the allowance for heat is 600 ns.

| Option | Verdict |
|---|---|
| Make an exchange of each Sync and the last round trip, as ptp4l does | Not built. A delay one way would pass for heat, be confirmed after three Syncs, and give a false lock until the next Delay_Req. |
| **A Sync never moves the model, and only shows how far out it can be** | Chosen. Whether heat or a delay parts the two, the model is no further out than they are apart. |

That holds a lock at one Delay_Req in 16 s, on modelled stamps. It assumes that a delay does not creep in so as to cancel heat exactly between two requests.

A wrong guess: we first put a Sync's contradiction into the bound as *doubt*. The clock then judged the estimate poor, kept its older one, and said 251 ns while it was
3 µs out. It is now a *surprise*, which no older estimate may replace.

## The bound that narrowed

A rack went from 692 µs to "holdover, within 0.1 µs" as it lost ptpd. It had become the acting leader, with a quorum, and a leader's own time is show time. That is true by
definition and of no use to anyone. Keeping the error as *inherited* would have changed elections and pledges, so only what the clock says is changed: no less than its last
bound under the grandmaster. Holding the *widest* bound since the loss was rejected, since that is unknown after 2.5 s and would end all holdover under an acting leader.

## Naming the cause

Peer delay's messages go to a group that we do not join. A master that sends Syncs and answers no Delay_Req is the same thing seen from our side, so the words say "probably".
