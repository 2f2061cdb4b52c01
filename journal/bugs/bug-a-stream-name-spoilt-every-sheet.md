# A foreign stream's name spoilt every sheet

**Seen.** With U+009B in a guest's stream name, the exported sheet could not be imported, and lists sent that character to the crew's terminals.

**Found by.** An independent test.

**Cause.** A name was refused only for ASCII's control characters, and a sheet's cell for all of Unicode's.

**Fix.** A foreign stream's name, and a request's id, are checked as a cell is.

**Test.** `request_reader_test.cpp`.

**Cost.** A stream that is announced under such a name must be routed by its SDP file.
