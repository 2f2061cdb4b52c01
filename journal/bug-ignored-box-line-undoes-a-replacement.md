# A `box` line that was ignored undoes a replacement (open)

**Seen.** `wedge` was renamed `left`, and the crew's file said `box = "left"`, which changed nothing. The box was replaced, and the same file was applied again. The spare was thrown out, the node fell silent, and `corvane check` passed the night. A file that renames the node again and has that line also silences it, when it is applied for the second time.

**Found by.** A reviewer of [the fix that ignores that line](bug-renamed-node-lost-its-box.md).

**Cause.** `revise_nodes` ignores the line only while the node has no spare and still has that name. It keeps no record of it, so the name is not known as a former box's. The checker's `absences_of` excuses a spare whenever the show names any other box, even one that does not exist.

**Open.** The case `ignored-box-line-undoes-a-replacement`. The line could be ignored whenever it gives the node's present or last name.
