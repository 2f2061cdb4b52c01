# The controller crashed if its show log could not turn over

**Seen.** The log reached 8 MiB while its disk could take no new file. The controller died of SIGSEGV at the next short line, or else never wrote the log again.

**Found by.** A tester of the clients.

**Cause.** spdlog's rotating sink is left without a file when it cannot make the new one, and then writes to a null pointer.

**Fix.** A sink that has failed is dropped, and the next line opens another.

**Cost.** The lines of that time are not in the file. A controller that cannot open its log still does not start.

**Test.** `ShowLog.GoesOnAfterItsDiskCouldTakeNoNewFileAsItTurnedOver`.
