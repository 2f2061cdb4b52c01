# A spare that a laptop placed wiped the kept store's table

**Seen.** A spare was placed by a controller with an empty store. When the first controller came back, the spare's unedited table replaced its routes, mutes and scenes.

**Found by.** An independent test of the control plane, on installed nodes.

**Cause.** Tables with different placings were ordered by their stamps alone.

**Fix.** They may have forked, so the receipts decide. If each has requests that the other lacks, the later placing wins as before, and the loser is set aside with an alarm.
Comparing lineages would not do: an old store may hold an earlier state of the very same session.

**Cost.** A copy from before a replacement that is over 4,224 requests old raises the `store` alarm when it returns.

**Test.** `OneTable.ASparesUneditedTableGivesWayToAFullerOneThatItsStoreLacked`.
