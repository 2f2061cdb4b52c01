# Takes lost sound, and nothing said so

**Seen.** A take that began while the disk stalled lacked its first seconds, and a short one got no file. After a cold start at an earlier time, an open take did not resume. A stall raised no alarm. A power cut could lose half a minute, or the whole file.

**Found by.** An independent test of takes and the library.

**Cause.** Between two files the recorder moved on to 5 s before the present. It waited for an open take's first sample, however far ahead. Only a failed write counted as trouble, and nothing was synced.

**Fix.** `TakeSchedule` queues every stretch on control's thread, and the writer works through them from their first samples. Sound that was overwritten meanwhile is a marked gap. That, a stall of 3 s, a failed sync, and a take that the recorder was off for each raise the `disk` alarm. Another thread syncs both files and their folder twice a second.

**Cost.** Six syncs a second during a take. A power cut still loses what came after the last sync, as it must for sound that is recorded as it plays. No real power cut was tried.

**Test.** `LateRecorder.*`, `TakeSchedule.*`, and `test_a_take_is_synced_as_it_goes_and_a_stalled_disk_raises_an_alarm`.
