# Each import of one sheet flipped a channel's label

**Seen.** A channel had two rows, and its label was corrected in one. The second import put the old label back.

**Found by.** An independent test of sheets and backups, on installed nodes.

**Cause.** A row with the present label was passed over before rows were compared, so the other row always won.

**Fix.** Rows are compared first. Two labels for one channel are refused, with both rows' numbers, whichever the channel has now.

**Cost.** A label must be corrected, or emptied, in each of its rows.

**Test.** `Importing.RefusesTwoLabelsForAChannelThoughOneIsItsPresentLabel`.
