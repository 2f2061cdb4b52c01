# With no list of former names, `deploy` could give a rack another's box

**Seen.** The first `deploy` over a folder of `f7a7247f` missed a new swap of names, and the two racks played each other's feeds. A new folder with the plant's keys let a new node take a renamed one's box.

**Found by.** An independent test of upgrades.

**Cause.** With no history in the index, every such `was` was taken to be old.

**Fix.** The controller's copy of the show, in the same folder, has each node's last `was`. A folder with keys and no history at all refuses a file in which a name has passed to another node.

**Cost.** A new plant that brings its own key must drop such a `was`. A rename that is in neither the folder nor the file cannot be known.

**Test.** `test_a_new_swap_is_seen_in_a_folder_that_lists_no_former_names`, `test_a_reused_name_is_refused_in_a_new_folder_with_a_plants_keys`.
