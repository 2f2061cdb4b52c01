# An old `declare-off` came back with a box that had been unplugged

**Seen** A box heard a true declaration and was unplugged. The missing voters came back. Later its stale copy gave a restarted island a quorum of one: two locked halves, 42 µs apart (T1). Or it was merged into a newer declaration, and every lock was lost (T21).

**Cause** A declaration had no age, and serials began again at 1 after a restart.

**Fix** A clock drops its copy after 4 s without a leader that has a quorum, and the age travels with the copy. Each order raises the serial by a random step. Only the latest message of a neighbour that answers can begin a declaration, so a recording cannot.

**Test** `ADeclaration.ThatAnUnpluggedBoxKeptGivesNoQuorumOnceTheVotersHaveBeenBack`, `ADeclaration.IsNotUndoneByABoxThatComesBackWithAnEarlierOne`, `ADeclaration.LapsesWhileNoGrandmasterHasAQuorumAndMayBeGivenAgain`.

**Cost** If the only running grandmaster is away for over about 1.5 s, the plant stays unlocked until the crew gives the order again. A box cannot tell that night from the one above: in both it loses its leader, and later meets a grandmaster that has just started. The checker no longer demands a lock there. The declaration TLV has two more bytes, so older builds cannot read it.

**Checked.** An independent reader made the box's absence shorter than 4 s, and both halves locked for good. Now no clock takes a copy that is over 2 s old, only a grandmaster keeps one for longer, and each keeps on its disk how many voters answered the latest declaration. Test: `ADeclaration.ThatABoxKeptThroughAShortCutGivesNoQuorumOnceTheVotersHaveBeenBack`. The links' disk has two more fields.

The same night within 2 s, with a lost disk, is [mended too](bug-declaration-handed-to-a-restarted-part.md).
