# The checker blames a handover that was ordered in a native rehearsal

**Seen.** In `rehearse --native` with no fault, `corvane order take-over` was obeyed, and the report called `election` broken.

**Found by.** The check of the promises.

**Cause.** The checker learns of orders only from the conductor. A native node gets an order of the API from the controller, and only its own record says so.

**At first left open.** The case was `check-blames-an-ordered-native-handover`. No fix was built. To believe the node's record would let a node excuse its own handover, so the controller's door should record orders, as it does requests.

**Mended** by [the sequential model](../checker-model.md). The test is in `test_native_rehearsal.py`.
