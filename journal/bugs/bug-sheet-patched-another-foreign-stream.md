# An exported sheet patched another foreign stream of the same name

**Seen.** Two foreign streams were routed as `dj`. The second was unpatched, and the earlier export put the first on its outputs.

**Found by.** An independent test.

**Cause.** The export wrote both as `dj`, and the import saw the doubt only while both were routed.

**Fix.** An export adds the stream's digest to a name that two streams bear, and such a row means that stream or is refused. Refusing the second patch
would have stopped NMOS, and the crew's change to a new SDP.

**Test.** `Importing.NeverTakesAnExportedForeignStreamForAnotherOfItsName`.

**Cost.** None.
