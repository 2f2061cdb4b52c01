# Boxes with no file outvoted those that had the right one

**Seen.** On a first night the controller was started with another show's file. Three boxes had no file and one had the right one. The wrong show was founded.

**Found by.** A review of the documented limits.

**Cause.** A box with no file counted for the controller's.

**Fix.** It counts for neither. A waiting request says to start the controller with the boxes' file, or to run `show keep`.

**Cost.** In a new plant where the only box with a file has a wrong one, the crew must remove that file or run `show keep`.

**Test.** `ShowRegister.BoxesWithNoFileDoNotVoteForAControllerThatHasTheWrongOne`. If no box has a file, the controller's is the only statement of the show that exists.
