# Two nights of `--edits --latency --armed`

**56002052: an acknowledged apply was told `superseded` after a restart.** It fails on the commit before "an apply that another overlapped keeps its word when the store is lost", and passes on that one, which mended it.

**56002081: two applies stay pending. Open.** The simulated crew's `replace` is a whole file, and one is retried for 16 s, while the later ones are refused.
It is then granted, and gives two places to boxes that have since gone. So the applies truly wait for nodes that have no box, and nothing false is said. The seed is in `request-stays-pending`.
