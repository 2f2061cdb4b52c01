# A reset with other groups took a spare out of its place

**Seen.** `show reset` with new `groups` gave a spare's place to a former spare that the file named, or to the dead box if the node was renamed. It dropped the crew's labels too.

**Found by.** An independent test of applies, forks and resets, on installed nodes.

**Cause.** A file that no apply would take was used as it stood. Boxes were carried over only by a node's present name.

**Fix.** Such a file's nodes and streams are matched as in an apply, and take their boxes and labels from that.

**Cost.** None.

**Test.** `BoxNames.AResetWithOtherGroups*`.
