# A new key file gave a box a retired key again

**How it showed.** After a change of keys had retired generation 1, `key box` wrote a file that held it. With no controller on, that box took its time from a stolen grandmaster.
And a controller that restarted while any node was off accepted generation 1 again.

**Found by.** A tester of the operator's tools.

**Cause.** The retirement was only in the controller's memory, and `key box` left out only what `key retire` had marked in the file.

**Fix.** `key box` writes only the newest generation. It cannot know more, since it may be run on any copy of the show's file. The store keeps a memo of the retirement,
which names the key by a digest, so that it does not apply to another key file.

**Cost.** A box whose file is made after `key change` has no time until its neighbours have that generation. One more record in the store.
A controller that has lost its store accepts the old keys until every node has been heard, unless `key retire` has marked them. [That is mended](bug-recording-revives-a-retired-key.md).

**Tests.** `test_a_new_key_file_for_a_box_has_no_generation_that_the_plant_may_have_retired`, and `OldKeys.ARetiredKeyStaysSoThoughTheControllerStartsAgainWhileANodeIsOff`.
