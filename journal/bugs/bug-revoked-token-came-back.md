# A revoked token came back with a machine's folder, and a deleted or broken file revoked too little

**Seen.** A token that was revoked as the manual said worked again once the controller's machine was given its folder again. Deleting the tokens file revoked nothing, and a demotion beside a broken line was ignored.

**Found by.** An independent test, and a review.

**Cause.** The file's present text was all that a controller knew, and `deploy` left a second copy of it in each controller's folder. A file that could not be read was passed over, and one with a mistake only removed the tokens that it lacked.

**Fix.** A ledger of digests, beside the file and beside the store, makes a revocation final. A machine's folder has a hard link to `plant/tokens`, and the manual deploys again, for editors that replace a file. A missing file has no tokens, also at a service's reload. A file with a mistake leaves each holder the lesser of its old and new rights. See [the design](../what-outlives-a-disk.md).

**Test.** `Ledger`, `TokenFile.WithAMistake…`, `test_a_token_is_revoked_without_a_restart…` and `test_a_token_that_is_deleted_from_the_plants_file…`.

**Cost.** A line that is commented out and back needs a new token. So do tokens that an older file lacked, if that file let anybody in. A controller with a new disk knows only the file that it is given.
