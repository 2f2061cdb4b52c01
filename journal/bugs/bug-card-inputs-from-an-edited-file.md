# A box with only an edited file takes its card's inputs in that file's order

**Seen.** `tone` has inputs 1-2 and `vocal` input 3. An apply widens `tone`, which gets input 4. The box loses its disk and starts from the edited file, with no controller running. It sends input 4 as `vocal`.

**Found by.** Reading [the fix for card inputs](bug-card-inputs-after-a-restart.md).

**Cause.** That file reads exactly like the first file of a plant whose inputs are in its order, and the box has nothing else.

**Fix, for a file that has been applied.** At each apply the show notes a fingerprint of any inputs that the file alone would give a stream wrongly, and of those that the stream has just left (`note_wrong_inputs`).
Receivers get that list with their settings. A sender that joins its ports to a card, and has only a file, says the fingerprint of the inputs that it takes. A receiver that finds it in the list is silent, and reports a `wrong-stream` gap.
The list names only what is known to be wrong. So it is empty in most plants, and silences no first night, no export, and no sender that is wired by name or plays files.

**Cost.** A field in the stored show and in a receiver's settings, with up to eight fingerprints for a stream. Such a sender's packets are up to 8 bytes longer until a controller answers. Earlier builds pass over both.

**Tests.** `test_no_receiver_plays_a_stream_that_an_applied_file_alone_takes_from_another_card_input`, and `CardInputs.TheShowKnowsWhichInputsAnAppliedFileAloneWouldGetWrong`.

**At first left open.** The box itself still takes the wrong input, and `test_a_box_with_only_an_edited_file_sends_no_channel_from_another_card_input` is expected to fail.
No rule at the box can mend that: it has the same file, disk and packets as on an honest first night. To send nothing until a controller answers would silence every such night.
An export has `card_inputs`, and is safe. The wrong microphone is still heard:

- from a file that was never applied. Its author may have moved the cables to match it, so refusing every order but the show's would silence an honest edit;
- at a receiver that missed the apply, or has only a file. It knows no more than the box does;
- from a stream whose packets have no room for a fingerprint, and for the few milliseconds that the box takes to join its ports again once it is told.

**Mended** when a stream's SSRC came to follow its card inputs, in place of the list of fingerprints. The box still takes the wrong input, and a receiver that has the show reports a `wrong-stream` gap.
The test is `test_a_box_with_only_an_edited_file_has_no_channel_played_from_another_card_input`. Two ends that both have only that file are still on a first night, for all that they can tell.
