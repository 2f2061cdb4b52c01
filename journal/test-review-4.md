# The fourth review of changed tests

Model-labelled. The reviewer wrote none of the changes from `f7a7247f` to `9af51ae1`, but for the mends named here.
The questions: is each replacement as strict, does a change hide a bug, and can a new test's answer depend on the host?

## What was hidden or loosened

| Change | Finding | Now |
|---|---|---|
| `last-gaps-miss-the-show-log` became limit L7, "up to 310 ms" | **Not a limit, and the figure was wrong.** It is a budget of statuses, and not two runs that look alike. On the test's own night the log lacks 70 ms with 16 routes at each receiver, and **850 ms** with 20 or 64, just as before the fix. With 60 receivers it lacks 250 ms. Ran. | A known issue again, with an expected failure at the same 80 ms |
| `TheSwarmFound.ACourseKept…` asserts only that no bound is exceeded | **Weaker.** With the fix taken out, the old test fails and the new one passes. The new unit test does fail. We looked for a night to replace it, in 120 seeds and in 799 with losses on timing alone, and none exceeds a bound. Ran. | The unit test has a planted defect. No whole night covers this |
| The swarm's crew sends `show keep` for any listed fork while a request waits, and has a fourth round | **Weaker.** Nothing judges that a listed fork is true, so a false one that blocks an apply is now cleared unseen. Read. | Open |
| In lockstep, time crawls during a slow sync | Fair, since a node still waits 25 to 75 ms. But real disks that slow do delay the first routes, and L39 had stopped saying so. Ran. | L2 says so |
| `test_api.py` asks again until the reason names blue | It ignored its earlier answers. Read. | Each must be `pending`, or no answer |
| A native rehearsal of over 100 nodes | No limit or scenario changed, and devices' priority is lowered by less than before (nice 2 and 10, from 10 and 17). But such a run has no ARP to or from a grandmaster or controller, and no checksums away from a fault. Devices start over a second or two. So it does not show how those two stand 600 ARP requests at once. Read. | [lab/netns](../lab/netns/README.md) lists the help |

## As strict, by reading

- **The 52 exemptions** name excuses that were there. Six are narrower, and we found none wider. Two of the six have no planted violation.
- **The merged Python judge** keeps every rule and planted violation. It adds up `waiting` gaps on the node's word, which only `corvane check` verifies.
- **`waiting` gaps** answer under `gaps`, and excuse nothing under `play`. `played_throughout()` leaves out only the wait before a first route.
- **Seven new allowances in the checker** each fit their reason: an armed swap that is too wide, a node added again under a new name, a cue whose box loses its place, a swap after a double loss, a try at the other store, and two at a thaw. None has a planted violation at its edge.
- **An xrun of JACK** lets the venue's judge take a reported gap as true for 0.8 s, on that amplifier alone. Its recording is made before JACK, so it cannot tell. Unreported and twice-reported gaps still break B5.
- The two other deleted cases have stricter tests. The version test shows that the commit is in the tree, and not that it is the one built.

## Answers that depended on the host

We ran the new wall-clock and lockstep tests while random processes were stopped for up to 3 or 5 s, and the installed ones with a controller, devices or grandmaster that started 9 s late.

| Test | Cause | How we knew |
|---|---|---|
| A take at 96 kHz | `record start` is now refused until a recorder is heard. The test sent it again under the same id, and so was refused for ever | It failed |
| `bench/control` | It did not wait for its controller | It failed |
| `bench/routes`, and any test that asks a plant in lockstep for its status | `corvane status` waits 10 s, and the launcher was waiting for stopped nodes | It failed, with some node stopped nearly all the time |
| `bench/throughput` | A stall of 0.2 s left no edit to divide by | Read |
| `bench/sending`, `bench/receivers` | A thread could end while its time was read | Read |
| `bench/console` | Chromium gave a script 30 s | Read |
| The slow sync | It added the host's real sync to its 0.3 s | Read |
| The edit while blue is cut | Two commands had to fit in 2.5 s. They now have 8 | Read |

All are mended, with the same assertions. `bench/throughput` asks for the status by itself, and still fails if a launcher is held up for 10 s.

## New tests on old builds

Of 36 new black-box cases, 32 fail on `f7a7247f`. The other four are guards: three against a false `waiting` gap, and one of the large plant's bursts.
Six of the 32 fail first because the report had no `exemptions`. Five later cases fail on `e42c1e3c`.
New features (96 kHz, mDNS, the benches) and new unit tests were not run on an old build.

## Seeds

9601007 is now a test. 7700071 and 9601139 pass, and so do three that left the list with no test of their own: 61240097, 4410034 and 8700661.
Eight seeds that stayed on the list still fail. The six that were added later were not run. The case stops at its first failure, so it cannot tell when a later seed is mended.
Each case in `tests/bugs` has its known issue. But the last list of [known issues](../docs/reference/known-issues.md) has no tests, and two of those are wrong answers: a sender's early stop, and a take's late packet.
