# Most processes of a rehearsal vanished, and nothing said why

**Seen.** Once, within 3 s of a start, when the machine may have been refusing to fork. The files were not kept.

**Found by.** A benchmark.

**Cause.** Probably a limit on tasks. With `ulimit -u` at 70, seven of a small plant's processes aborted at their start, and at 50 the launcher did. Each said only "Resource temporarily unavailable". We also suspected that children died with a launcher's thread, but its main thread starts them all.

**Fix.** A process that is refused a thread says so, and names the limits. It still aborts, and the run still says that its evidence is missing.

**Test.** `test_a_machine_that_refuses_a_thread_is_named_as_the_cause`.

**Cost.** None.
