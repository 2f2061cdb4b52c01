# A switch kept the settings of an old disk, whatever the controller had

**Seen.** A deployed plant had been given `ptp_domain = 7`. It was begun afresh from its first file, but one machine's switches kept their disks. That machine was silent for good.
And after an upgrade from 0.2.0 in the manual's order, a switch went by its file until the next apply. It took the marks off a stream that an earlier apply had made heavier.

**Found by.** An independent test.

**Cause.** Switch and controller compared only the versions' numbers. A new run counts from 1 again. And a switch of 0.2.0 saved the upgraded controller's version without the fields that it did not know, so the number was right and the content was not.

**Fix.** A real switch counts what its disk has as version zero. It goes by that until a controller speaks, and the controller sends it even the first version. A switch that restarts with a new port now gets that port's line too.
A digest in the report would also have shown the difference, but the switch would still have needed a reason to take a lower number. Its own start is that reason, and needs no new field.

**Test.** `test_a_switch_gives_up_the_later_version_that_its_disk_has_of_an_earlier_run`.

**Cost.** One message and one write at each start of a switch. A recorded older message is accepted between that start and the controller's answer, which then replaces it.
A switch that runs on while all else is begun afresh still keeps its higher number, until it restarts.
