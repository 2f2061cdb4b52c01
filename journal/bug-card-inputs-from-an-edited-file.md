# A box with only an edited file takes its card's inputs in that file's order (open)

**Seen.** `tone` has inputs 1-2 and `vocal` input 3. An apply widens `tone`, which gets input 4. The box loses its disk and starts from the edited file, with no controller running. It sends input 4 as `vocal`.

**Found by.** Reading [the fix for card inputs](bug-card-inputs-after-a-restart.md).

**Cause.** That file reads exactly like the first file of a plant whose inputs are in its order, and the box has nothing else.

**Considered, and not built.**

- The box could send nothing from its card until a controller answers. That silences every honest first night, and every restart from a file, while the controller is away.
- A receiver that a controller has told could refuse the fingerprint of a file whose inputs differ from the show's. But it cannot tell a sender with a card from one whose ports are wired by name, or that plays files,
  and would silence those too. A sender would have to say in its packets that it has a card, which is a change of format. That is the fix that is left to try.

**Open.** `test_a_box_with_only_an_edited_file_sends_no_channel_from_another_card_input` is expected to fail. An export has `card_inputs`, and is safe.
