# Mutes past long work

## The problem

A mute must be heard within 100 ms. An edit of the show was compiled, planned for every receiver, compiled again once it had committed, and queued for every receiver, each in one turn of the controller.
The next survey then ran that version on a draft of every table. A mute waited for each of these, and all grow with the plant.

## Options

| Option | |
|---|---|
| Cut each into slices, as for [a restore](bugs/bug-a-restore-holds-up-a-mute.md) | Not built. An apply's losses must be those of one moment, so each slice would have to learn which tables had changed. Compiling cannot be sliced. It would have changed the rules that the last speed work probably broke |
| Let the API's thread send every mute | Not built. The legs, the keys and the evidence have one thread each, and every mute would take a path that the sim never runs |
| Call a hook from within the long loops | Not built. Any loop without the hook is a wait, and the compiler has many |
| **Do the long work on a second thread, while the first only sends mutes** | The work is still one step, so no rule changes. The network and the evidence keep their thread |

The waiting thread reads only the plant's devices, their last statuses and the keys, which no long work alters.
It sends a mute in the form that a controller with no store uses, which receivers already hold until the request itself has run. So nothing new is on the wire.
Only a request that does nothing but mute, and whose names all fit, goes ahead. An unmute waits.
So does a mute whose id is in the log. At first it went ahead, and a review found that a rack with no receipt for it then held it, since it never ran again.

Long work is each compilation, a request that is not a small patch, the losses of an apply, queueing a version, and the lists of devices and scenes.

## Measured

All of Stenholt's nodes with few streams, installed, at 100 ms, on a machine with a load of 170 to 400 from other work. A mute every 5 ms, timed from the API until the rack had it, with [the trace](../experiments/edit-trace/).

| | Mutes | p50 | p90 | p99 | Worst, ms |
|---|---|---|---|---|---|
| alone, two runs | 295; 325 | 1.9; 1.9 | 2.9; 2.9 | 4.7; 3.9 | 5.9; 5.0 |
| beside six applies in a row | 725; 1,566 | 2.2; 2.4 | 8.3; 7.8 | 38; 33 | 60; 67 |

The client and the API's thread had ordinary priority, and added up to 98 ms and 1.3 s. The API's own work for a new version did not show in a profile.

## What is left

The controller's thread still indexes the new plant, writes the register, and reviews every box while an apply is pending. The laboratory's evidence also reads each version there.
All of that is in proportion to the plant, though far smaller. The sim, the rig and lockstep have no second thread, so the swarm tries only [the order of events](one-build-sweep.md), as `large_requests_test.cpp` does.
