# A plant whose etcd had TLS could not go back to f7a7247f

**Seen.** With that build's folders, etcd found no quorum. Nothing was lost.

**Found by** an independent test of the safer defaults.

**Cause.** The members keep each other's `https://` addresses in their data, and the earlier script listens in plain HTTP.

**Fix.** That script is released, so the manual has steps: keep the newer script and open only its client port. Changing the members' addresses back was considered and not tried: it needs a quorum, and could leave stale pages that mislead the next change to TLS.

**Cost.** One edit by hand on three machines. Copying the earlier folders whole still gives no quorum.

**Test.** `test_the_manuals_way_back_from_tls_keeps_the_store_and_so_does_the_next_upgrade` runs the manual's edit. By hand, a plant went from f7a7247f to TLS, back and forward again, and kept its scenes.
