# A hub answered from another address than was called

**Seen.** A site behind NAT never joined through a hub's second address.

**Found by.** An independent test.

**Cause.** Answers left from the interface's first address, and the NAT dropped them.

**Fix.** The hub sends from the address at which its caller's last authentic datagram arrived.

**Test.** `OnLoopback.AHubAnswersFromTheAddressThatWasCalled`.

**Cost.** One more option on each send and read.
