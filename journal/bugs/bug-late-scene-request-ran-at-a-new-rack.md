# A script's late recall or deletion ran at a rack that had joined the scene since

**Seen.** The rack was away for a request with no ticket, and was later put into that scene. The store was lost, and only that rack was heard. A copy of the request switched it, or deleted its share, even if the request had been refused.

**Found by.** A review of the documented limits.

**Cause.** Only receivers in reach got the request's receipt.

**Fix.** A save first gives each of its receivers the receipts that it lacks of that scene's last 32 accepted and 32 refused requests without tickets.
A late patch likewise ran at a rack that had been given its name, or had come to match its pattern. So an apply gives up to 64 such racks the receipts of the last 256 patches without tickets, by each patch's first 8 names.

**Cost.** The log notes the scene or the names of such a request.

**Test.** `ALostStore.RunsNo…`. [What is left](../no-copy-survives.md) cannot be told from a new request.
