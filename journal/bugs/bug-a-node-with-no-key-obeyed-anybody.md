# A node with no key obeyed anybody

**Seen.** KB59 and KB63. A node with no `--key` logged a warning and ran, so any controller on its networks could patch it. A device took the whole show's key, again with a warning. The manual's first page did the first, and advised the second.

**Found by** a reading of the project's own records.

**Cause.** Keys came after the first page was written, and were left optional to keep it short.

**Fix.** A node refuses to start with no key, and a box that runs no controller refuses the show's. Each refusal gives the command that mends it. So does a rig on several machines. `--insecure`, or `CORVANE_INSECURE=1`, waives these refusals and the others of their kind, and turns off no guard that was given. The first page has three more commands.

`corvane run` whose file is damaged still takes the show's key, since it cannot tell whether the controller is its own, and a rack in service must start.

Not taken: making a key at the first start and trusting whoever asks first, since a stranger can be first. A flag for each refusal, since an upgrade would then need four.

**Cost.** A plant that ran open needs the flag before it is upgraded, and one stop of every node to take keys.

**Test.** `test_keys.py`: `test_a_node_with_no_key_starts_only_if_told_to_and_then_warns` and the two beside it. `test_small_gig.py` types the page, and gives keys to a plant that ran open.
