# `what-if` forgot the route that played behind a pending patch

**Seen.** It said "Nothing would go silent" of the desk that the PA was playing, while a patch waited for an amplifier that the controller could not hear.

**Found by.** An independent test of the operator's tools.

**Cause.** The monitor took such routes from the list that an export uses, which is given only for a receiver that is heard and settled.

**Fix.** Each receiver's listing has its outgoing routes, from the controller's copy of its table, whether or not it is heard. The monitor traces those.

**Cost.** A route that waits to be removed from an unheard receiver now counts as failing, as its others do.

**Test.** `WhatIf.ARouteThatPlaysOnBehindAPendingChangeIsNotForgotten`.
