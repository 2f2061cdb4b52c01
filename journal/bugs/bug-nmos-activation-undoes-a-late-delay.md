# A scheduled NMOS activation undid a delay that was set in its last second

**Seen.** The crew's delay was acknowledged, and the activation then brought back the old one.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** The activation is armed 1 s ahead as an addition, with the delay of that moment.

**Fix.** It takes the delays that armed changes will have set by its time. If they change after it is armed, a second request with the new ones follows it on the same sample. A swap would keep the delay by itself, but is lost if the route is removed meanwhile.

**Test.** `test_an_activation_keeps_a_delay_that_is_set_or_that_switches_in_its_last_second`.

**Cost.** The log then has two lines, and the first ends as `superseded`. While an activation is armed, each other request costs a listing of the devices.
