# Scheduled NMOS activations were lost when etcd paused as they fell due

**Seen.** The controller lost its lease and won it back. Two of eight activations never played, and were gone from the store.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Their requests were lost unsaved with the lead. The new spell did not take them up, since they seemed to be under way, and then struck them out as failed.

**Fix.** Each spell of leadership starts from the store alone, and an earlier one can write nothing there.

**Test.** `test_scheduled_activations_outlive_the_loss_of_the_lead_wherever_it_falls`.

**Cost.** None.

**Checked.** A tester of this fix ran 121 rounds of eight scheduled or cancelled activations under faults of etcd, leaders and receivers, with no wrong result.
