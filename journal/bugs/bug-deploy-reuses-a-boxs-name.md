# Deploy gave a new rack the name and key of a renamed rack's box

**Seen.** `amp` became `side`, and a new `amp` was added. Both boxes were called `amp`, and the first to have power played `side`'s routes.

**Found by.** An independent test of deployments.

**Cause.** Services were matched by their present names first, and a renamed node gave up its own if the show used that name again. Two nodes that swapped names swapped boxes likewise.

**Fix.** `deployment.json` keeps each node's former names. A service follows its node through any rename. A new node with a name that another has had is refused unless it has a `box`.
The first rule guessed from the show's other names whether a `was` was new. An independent test showed that it missed a rename to a removed node's name, and took an old swap for a new one in a folder with no former names.
Now every node lists them, even if it has none, and a `was` is new unless it is the last of them. Where there is no list, a node keeps the service of its own name.
Settings are now quoted as TOML: fmt's escape for a no-break space was not.

**Cost.** A deployment into a new folder has no history, and cannot check this. An older folder must be deployed once as it is before a node takes another's name.

**Test.** `test_a_new_node_never_gets_the_box_of_the_node_that_had_its_name`, `test_two_nodes_that_swap_names_keep_their_boxes`, `test_a_node_that_takes_a_removed_nodes_name_keeps_its_own_box`, `test_an_old_swap_moves_no_box_in_a_folder_that_lists_no_former_names` and `test_a_cards_name_reaches_its_rack_as_it_was_written`.
