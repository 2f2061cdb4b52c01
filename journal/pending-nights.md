# The nights that end with a request pending

Model-labelled. Eighteen mixed nights ended so at `e5dcdfcc`. We ran each for 20 s more, with four more rounds of the crew, and printed what the crew saw at each round.
That was only to find the causes: the swarm's nights are as long as they were.

| Seeds | Cause | Whose |
|---|---|---|
| 581000379, 581001199, 580002370, 611000060, 880100100 | The reply advised `--switched-off` for a removed rack. Its name was another's by then, so the sim's crew took it to be on. The crew now follows the advice, which works | The crew's, mended |
| 581000736, 581001892, 580000691, 580000917, 541000038, 541000047 | A queue of applies outlasts the night. Each passes in the longer one | The swarm's |
| 581001812, 581001922 | The reply says to allow the removal of an absent rack's routes. The crew never does, and holds its `box replace` behind that apply | The crew's, by reading its replies |
| 581001146 | The reply names an absent keeper by its name on one side of a fork, and the crew gives its name on the other | The crew's, by reading its replies |
| 570000243 | The reply says to mute or unmute again, and the crew does not | The crew's, by reading its reply |
| 580001837 | A retry waits for a dead rack. The reply names the rack, but no remedy | The product's |
| 570000676 | A refusal waits for racks that have no show time. The reply says only "a receiver". Why they have none is not traced | The product's |
| 581000699 | A removed rack's box is in reach on version 1. The leader lists it as a free box, and it never gets the version that removes it. The reply names no remedy | The product's |
