# NMOS answered 200 while a network was down

**Seen.** An immediate activation was a success with blue unplugged. Only a header of ours said `pending`.

**Found by.** A review against the brief.

**Cause.** The answer waited 0.7 s for the proof, and was then 200 if the receiver had the route.

**Fix.** It is 500 unless both networks have carried the stream. It comes after 0.7 s if the receiver is out of reach on a network, and otherwise waits up to 4.7 s, so that a slow proof is no failure. The route stays, `/active` shows it, and the request completes by itself.

One `pending` activation is still 200: a foreign stream of which nothing has come, at a receiver that is heard on both networks. IS-05's clients connect a receiver before they enable its sender, and AMWA's suites activate groups that nobody sends. We did not run those suites again.

**Test.** `test_with_a_network_down_an_activation_is_no_success_*`, `test_an_activation_is_no_success_while_only_its_sender_lacks_a_network`.

**Cost.** While a network or one of the show's senders is down, a control system shows an error for a patch that plays, or will.
