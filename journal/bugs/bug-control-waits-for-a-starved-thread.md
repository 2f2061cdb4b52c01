# On full cores a device's control thread stopped for seconds

**Seen.** With half of every core taken for 20 s, Stenholt lost 2,493 locks. One amplifier's control thread had no turn for 10 s, although its priority was above every lane's.

**Found by** the benchmark of taken cores, and by sampling the kernel stacks of control threads that had not run.

**Cause.** Two locks were held by ordinary threads, which on a full core may not run for seconds. One was the log's mutex.
The other was the kernel's lock on the address space: a thread's heap grows by a page at a time, each with an `mprotect`.

**Fix.** Each mutex that control shares with an ordinary thread lends its holder the waiter's priority. The log's writer is woken through an atomic, since notifying a condition variable can wait for its sleeper.
Each heap of a node's own process starts with 1.5 MiB of untouched room. A heap that outgrows that can still meet the kernel's lock.

**Test.** `InheritingMutex.GivesItsHolderThePriorityOfWhoWaits`. The heap's room has no test. In 30 looks at 166 control threads under that load, over 120 found one blocked before, and none after.

**Cost.** None measured.
