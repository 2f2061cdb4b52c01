# An unchanged sheet put another guest's stream on an output

**Seen.** Two foreign streams had one name. The import of a fresh export said "no change", and gave both routes the first.

**Found by.** An independent test of patch sheets.

**Cause.** Sheets and previews knew a foreign stream by its name alone.

**Fix.** A row that keeps the name keeps its stream. Any other row with such a name is refused. Previews compare foreign streams by their ids.

**Cost.** None.

**Test.** `Importing.TellsApartForeignStreamsOfOneName`.
