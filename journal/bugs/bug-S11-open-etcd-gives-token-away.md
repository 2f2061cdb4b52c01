# The plant's own etcd took a web page's write, and an operator's token was sent there

**Seen.** A request such as any web page can send rewrote the leader's address in the etcd that `up` starts. A standby
then redirected the command line there, with its token.

**Cause.** The members listened on loopback, and the command line followed any redirection.

**Fix.** The members listen, for clients and for each other, on Unix sockets in a folder of mode 700. A cluster that an
earlier build made is started once on its old ports for peers, told the new addresses, and started again. A token
follows a redirection only to an address in `--controller`, or in the `--peers` of the controller that redirects.

**Test.** `test_diversions.py::test_the_plants_own_etcd_has_no_network_socket`,
`test_a_token_follows_a_redirection_only_to_a_controller_that_the_crew_named`, and
`LocalEtcd.AClusterThatAnEarlierBuildRanOnLoopbackKeepsItsDataOnUnixSockets`.

**Cost.** An earlier build cannot start these members again, since they remember the new addresses. The first start on
old disks takes a few seconds more. With tokens, a standby that has no `--peers` is not followed unless `--controller`
names the leader too.

**Checked.** An independent reader ran two controllers with a `TMPDIR` of 80, 81 and 200 letters, a relative one, and one with spaces, commas, colons and percent signs; it held, and left nothing behind.
