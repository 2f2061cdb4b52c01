# A second night on the same disks was judged broken

**Seen.** `up --disks` brought yesterday's patch back, as promised, and the report said "ran a route that nobody asked for".

**Found by.** A tester of the clients.

**Cause.** The evidence had nothing of what the disks held at the start, so the checker began from the file's routes.

**Fix.** Before any node has power, the launcher reads each device's disk and writes its table and scenes into the conductor's file (`kept-table`). The checker begins from those, and demands them as strictly as a file's.

**Test.** `tests/blackbox/test_second_night.py`, which also plants a wrong channel and a missing route.

**Cost.** Two new records. Only the devices' copies are read, [unless one is lost](bug-second-night-with-a-lost-disk.md). So the checker still does not know of a request that was pending as the last night ended, nor of an applied show that differs from tonight's file.
