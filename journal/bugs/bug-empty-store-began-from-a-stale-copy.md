# An empty store gave blank racks a version that it knew to be old

**Seen.** In night 790001651 the store, two keepers and a rack lost their disks, and were cut off with one other box. The rack then played a route that a later apply had removed.

**Found by.** The swarm.

**Cause.** That box ran the latest version, but held the copy of a much earlier one. The store fetched the copy and began from it, and the blank keepers made its majority.

**Wrong guess.** That the store had rightly called the later version a fork, and that the checker lacked this rule.

**Fix.** An empty store does not begin from a version that no box in reach runs, while one runs a later version. It waits for a copy of that, or for `corvane show keep`.

**Test.** That night, which was `wrong` and is now listed as `late`. The checker takes any box that runs a version to have a copy of it, and so expects sound.

**Cost.** The blank racks are silent meanwhile.
