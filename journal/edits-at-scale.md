# Large requests, and the samples and mutes beside them

## The problem

Computing takes no time in the simulator, so its runs of 6,000 devices showed none of this. On real processes with the file of ten sites, a label took 2.9 s.
Recalls were late beside it, recorders stopped apart, and a viewer's list kept the PA sounding for 1.5 s after a mute.

## Where mutes are read

| Option | |
|---|---|
| Move each long answer to the background thread | It mends the lists that are known. The survey, each new version and NMOS's catalogue own state on the server's thread, and each new endpoint could bring the fault back |
| Let the sockets' thread pass a mute on, and hand every request to another | A fifth way for a mute, which could pass an unmute. Recalls would still wait behind lists |
| **Two threads, each with its own queue to the controller** | The front has the sockets, OSC and the changes of routes, scenes and outputs. All else is on the second unless it asks not to be. They share the compiled show, which never changes |

The front's work for a read or an edit of the show is now the same at one site and at four, some 50,000 instructions.

## A scene's sample

Three things made a scene late, and we had guessed only the first.

1. Long work began while the scene was held. Now the queues serve only mutes meanwhile, and a version's commit is read after the release.
2. A turn has one time. After seconds of work in the same turn, the sample was chosen by a clock that had stood still. To move the clock within the turn would make every receiver seem unheard, so the choice waits for the next turn.
3. A receiver takes nothing until it runs the new version, so the sample now waits for that, for a bounded time.

## A version's sample

A latency's or a take's sample is written in the version, so it is chosen before that is compiled, committed and sent.

| Option | |
|---|---|
| A lead from the last edit's measured time | Not built. The first edit has none, the controller's clock stands still within a turn, and a box takes a sample over 2 s ahead to be from before a jump of time |
| **A lead by the plant's size, up to 1.8 s, and less work** | The same in every world. It is a margin, and on the busy host below it was not enough: at ten sites racks were still about 1.3 s late |
| Take labels and the transport out of the versions | The full cure, and the only way to a label in 0.1 s. It needs a new stored format |

We expected two searches that grow as the square, and found nine. Most showed only when each function's instructions were compared at one site and at four.
The dearest, in `set_show` and `check_unheard`, cost few instructions and many cache misses.

## Measured

`bench/requests-at-scale`, two runs of each line, **on a busy host**: a load of 120 to 130 on 32 cores, whose cores also ran at about half speed. The two programs did not run alternately.

| | One site: 9bf917a0 | Now | Ten sites: 9bf917a0 | Now | Now, of processor |
|---|---|---|---|---|---|
| The worst mute beside a viewer's list | 173 ms | 10 ms | 47 ms, and 1,309 in an earlier run | 10 ms | |
| The same beside a guest's 230,000 mutes | 463 ms | 8 ms | 515 ms | 8 ms | |
| The same beside labels | 7 ms | 5 ms | 130 ms | 12 ms | |
| A label | 0.31 s | 0.21 s | 4.4 s | 3.5 s | 2.6 s |
| `record stop` | 0.28 s | 0.25 s | 4.7 s | 2.8 s | 2.2 s |
| `output list` | 0.40 s | 0.27 s | fails | 3.8 s | 3.3 s |
| `backup` | 0.27 s | 0.25 s | fails | 3.2 s | 4.1 s |

Processor time includes the surveys, which take two thirds of a core at ten sites. An emptied desk with 256 scenes played again after 3.6 s and 0.3 s of processor, against 10.6 s and 4.8.

We also put off running a new version on each receiver's outlook until the next survey. That made a label about a second slower, since the outlook was then built from the whole mailbox.

## What is left

- A label at two sites took 916 million instructions, before the last two searches were indexed: 224 to revise, 172 to plan, 93 to compile what was written, 300 to queue it for every receiver, and 59 to make the file. All are linear, so ten sites cannot come under 0.5 s by indexing.
- Between two chances to send a mute, the controller's thread does up to 16,000 instructions for each device, as it follows a version or saves a scene. A mute of every rack costs 100,000 for each.
- Most of a backup's time is its check, which plans a restore of the file.
- A version's size grows with the show's history, up to 4,096 ancestors and 2,048 outcomes.

## Leads ruled out

- **The controller's memory seemed to grow by 4 KiB an edit.** It is the log of requests, which keeps 10,000 with their records for the store, and then their bare outcomes.
  On real processes, with 600 edits a second: 52 MiB after 3,000 edits, 67 after 12,000, 71.2 after 18,000 and 72.1 after 71,000. The last 17 bytes an edit fit the 200,000 outcomes of 16 bytes. The run that raised it had made too few edits to fill the log.
