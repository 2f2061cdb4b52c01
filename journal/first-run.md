# A first run, on a small machine

## The problem, and how we knew

`make test` took about 20 minutes on 32 cores: 90 s to build, 150 for clang-tidy, 45 for the C++ tests, 210 for the black-box
tests and 810 in real time. And nobody had tried the project on anything but the machine that it was written on.

## A shorter `make test`

| Option | Measured | Verdict |
|---|---|---|
| Black-box tests, one to a core | 151 s on two cores; 124 s on ten busy ones, of which the 6,000 devices took 96 | Chosen. Each worker plays a shared fixture's night for itself. |
| Lint, C++ and black-box tests side by side | not timed on an idle machine | Chosen from 8 cores up. clang-tidy is niced, and fills what the others leave. |
| Cut the waiting in real time | of 631 s, tear-down took 7 and set-up 82, nearly all of it nights and locking | Nothing to cut. The rest is the scenarios' own length. |
| clang-tidy with `-fdelayed-template-parsing` | 12 to 25% less on three files | No: it would no longer read a template that the file does not use. |
| Real-time tests side by side | not tried | No: they would be each other's noise. |

We had guessed at dead time in tear-down, and at one slow check of clang-tidy's. Four fifths of its time goes on matching the
libraries' headers, spread over all the checks.

## A clean Debian 12, two cores, an ordinary user

The two cores were shared with compilers. `make demo` took 19 minutes, of which about 5 went on packages. The tests then took
8 minutes to build, 4 for lint, 733 C++ and 238 black-box tests, which passed, and 14 in real time. The package installed
and played in a second, bare root. What we found:

- **The demo broke `play`**, by 256 packets that needed 117 ms, as [the machine paused](rig-stalls.md). It gave no hint of what to
  do. The verdict now does, and `LATENCY_MS` sets the demo's latency, which stays at 100.
- After `sudo make install`, a file of root's in `build/` stopped `make deb` and two tests.
- Commands would not choose between the user's plant and another user's, which would not have answered.
- One test did not find `bridge`, and the documents' recipes lacked `curl`, `jq` and `setcap`.
- **Ten of 147 real-time tests failed**, while the other cores had a load of up to 85. One was `bridge`. The other nine were run again to
  learn why, and every run is here:

| Test | Two cores, ordinary user | Two cores, root | Four cores, ordinary user |
|---|---|---|---|
| three machines, one killed | broke, held | broke | held |
| three machines, one paused | broke, broke | broke | held |
| three machines, kernel stamps | broke, broke | held, held | broke in the pause |
| two clubs at once | broke | broke | held |
| the club's bad night | broke | broke in the pause, twice | |
| every event, over sockets | broke, broke in the pause | held, held | held |
| a run of short stops, over sockets | broke, held | held, held | |
| 64 channels to ffmpeg, and to GStreamer | broke, held | held | |

The first four overload two cores, so they now ask for four, and say so. The rest still run there. A club takes 0.5 to 1.3 cores
over sockets, which leaves little for catching up. Those that broke only the first time, in gaps that came and went every 0.8 s, may have
had their cores taken by other work, but we did not see it. The four runs that broke in the machine's pause were
not excused by [the witness](stopped-machine.md) as it then was.
