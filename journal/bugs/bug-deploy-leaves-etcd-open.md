# Anyone who reached a deployed etcd could patch the show

**Seen.** With several controllers, `deploy` ran etcd on TCP 8478 and 8479 in plain HTTP, with no credentials.

**Found by.** A review of the defaults.

**Cause.** The controller could speak only plain HTTP to etcd, so `deploy` printed a warning instead.

**Fix.** `deploy` keeps a certificate authority, and certifies each controller's and member's machine. Both ports take only those certificates.
The controller has `--store-ca`, `--store-cert` and `--store-key`. A password was not chosen: it guards only the client port, and crosses in the clear.

The members keep each other's `http://` addresses in their data, so new flags alone would leave an earlier cluster with no quorum. A member whose database
has only its plain address starts on that, asks for its `https://` one, and starts again once the database has it. The database is asked, and no marker file,
since a power cut could fall between the change and the marker. Restoring each member from its own file was not chosen, as their files may differ.

**Cost.** The members need `curl` for that one change, and their peer ports stay open until two of them run. A member's machine can still write the store.

**Test.** `test_strangers.py`, `test_deploy_upgrade.py`. By hand, six plants that `f7a7247f` itself had deployed and run came through: four with machines killed at random meanwhile, and two whose third member missed 5,600 writes.
