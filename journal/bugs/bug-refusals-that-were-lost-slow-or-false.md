# Refusals that were lost, slow or false

**Seen.**

1. A swap was refused just after its receiver was cut off. The store was lost, and a late copy played over an acknowledged route.
2. A mistake took a whole second to be refused while its receiver was busy. With `wait_ms=0` it got 202, and not 422.
3. After a lost store, the retry of a `together` swap was `refused`, though one receiver had switched for it.

**Cause.**

1. The receiver still counted as reachable, so no other device was given the receipt.
2. The refusal waited for the receiver's latest table, and not for the first that held it. The API did not wait for it at all.
3. Receivers that answer from a receipt were dropped from the reply before its word was chosen.

**Fix.**

1. Every 250 ms in which no device has saved the receipt, two more are given it.
2. It waits for that first table, and the API holds its answer for at least 300 ms.
3. They stay in a reply that has a refused part, which is then `superseded`.

**Test.** `Words.OtherDevicesKeepARefusalWhoseRackHasJustBeenCutOff`, `Words.ARefusalDoesNotWaitForARackThatIsNeverWithoutAnEdit`,
`test_api.py::test_a_client_that_does_not_wait_is_still_told_of_its_mistake`, `Words.APatchThatOneRackHasSwitchedForOnItsSampleIsNotRefused`.

**Cost.** A recall that its only receiver refuses after a restart is `superseded` if it was also put to others that were unheard.
