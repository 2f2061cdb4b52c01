# Deploying with one controller less abandoned the store

**Seen.** The last controller started on an empty `store.db`. The log and the pending requests were gone, and a rack on a new disk lost its routes and its mute.

**Found by.** An independent test of the operator's tools.

**Cause.** `deploy` chose the store by today's count of controllers, and a store is copied only into etcd, once.

**Fix.** A plant that has had etcd keeps it. `deployment.json` says so in `etcd`, and an earlier one by listing several controllers.

**Cost.** One controller then still needs etcd's three machines. [The manual](../../docs/manual/deploy.md#controllers) has the way out, by a backup. A new `--out` knows nothing of the last deployment.

**Test.** `test_the_log_outlasts_the_removal_of_the_second_controller`.
