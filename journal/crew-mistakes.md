# What a crew meets on an ordinary day

Scripts and a browser, used on 0.1.0 as a crew would use them, found these. Each is mended as a kind.

## Double clicks

A double click on a scene's Delete confirmed itself, and one on Unpatch removed two routes: the next button had moved under the pointer.

| Option | Why not, or why |
|---|---|
| Put Cancel where the first button was | Mends only confirmations. Not built |
| A modal dialog | Blocks the patch during a show, and on a phone its button can still land under the finger. Not built |
| Disable all buttons for a moment | A quick, deliberate Recall would be lost without a word. Not built |
| **Ignore a click within 0.7 s and 24 px of one on a button** | One listener for every view, which costs a deliberate press nothing |

The tests stamp their two clicks 300 ms apart, and wait between them until the page has moved, so the host's speed plays no part.

Undo used to drop a change that it declined, and did not list one that it could not take back. Either way the next press changed
something older. Both now stay in its way until they are skipped. Emergency could have lasted until the verdict was good again, but
another fault can keep that bad all night, so it holds for one change.

A killed grandmaster read "Leads an island" because its last report was believed for 1.6 s. The first mend compared that report's age with
the time since the election. Those come from two threads' clocks, so a stall could reverse them. The controller now waits to see the age fall.

## Times of day

`--at 21:30:00` was read as TAI, and fired 37 s early. The API's times end in Z and are TAI, and scripts pass them back to `--at`;
but a person who writes Z means UTC. So only the API's exact form, with nine decimals, keeps its meaning.
The 37 s are a constant, since a controller hears no Announce. A new leap second, or a grandmaster on an arbitrary timescale, is not followed.

## Recordings

A new name for each start would have broken every reader of `NAME.wav`, so the old files move instead. The header was brought up to date
each second, which left a recording of under a second with no samples, and the table ended in half a row. Both are now written together.

## A strict path filter

With link-local addresses on both networks the kernel has one route to 169.254/16, and drops all that comes in on the other, ARP included.
No socket option exempts a socket. A file in `sysctl.d` cannot know the interfaces' names, and would loosen the whole machine.
So the node changes its own two interfaces by rtnetlink, with the `cap_net_admin` that it has for stamps, and only if they are strict.

## The size of a show

Limits on nodes, streams and routes were not enough. 20,000 blocks of `name = "*"` are within them all, and so are 10,000 devices with
60,000 `earlier_names` each. The readers therefore also count their steps. Witnesses are sought once for each grandmaster, which needed its own limit.

A first limit of 1,200,000 values was a wrong guess: `show apply` sends the listed form, and 20,000 devices are then 1,250,000 values and 22 MB.
That also passed the API's 8 MiB. And the command gave up on each try after 0.8 s and sent the file again, so such a show could never be applied.

`corvane plan`, one run each, on a 32-core host that was busy with builds. The files are those of `tests/blackbox/test_show_limits.py`.

| Too many | Refused after | Peak memory |
|---|---|---|
| nodes: 10,000,000 | 0.13 s | 39 MiB |
| routes: 29,000,000 | 0.25 s | 57 MiB |
| patterns | 0.40 s | 41 MiB |
| names in lists | 0.50 s | 91 MiB |
| nodes, listed one by one: 200,000 (not in that test) | 0.73 s | 222 MiB |

With the reading on another thread, an apply of 20,000 absent devices and 80,000 routes still stopped the API: an edit beside it had no answer in 16 s.
A profile put that in the alarms, and not in the apply. Each lost device was compared with every route, and each new alarm with every other.
With both indexed by link, the apply was acknowledged in 5.2 s, and the slowest edit beside it in 2.8 s (one run each, on the same busy host).
Beside a mere comparison of that file the slowest edit took 0.35 s.
