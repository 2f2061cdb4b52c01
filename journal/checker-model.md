# The checker follows one order, and searches none

## The problem

The checker used to see only the controller's side of a request. So it searched every order in which the open requests might have run (`Intent`, 797 lines).
That was slow with hundreds in doubt, and every doubt widened what an output might play. Five known issues came of it, or of its guesses at which box had which place.

## The options

| | Against |
|---|---|
| Search, with a linearizability checker such as Porcupine | Sound is observed for all time, and not by reads. The search is still exponential. |
| Run the product's `step` on the receiver's records | A bug in `step` would be on both sides. |
| **A model of its own, in the order that each receiver gives** | It takes a receiver's word. |

## The choice

A receiver records which request it took, and never what that did. `TableModel` (200 lines, one entry an output) works the routes out from what the client sent.
The receiver's word only chooses among the orders that the promises allow:

- A step that nobody asked for, or that comes too soon or twice, is left out.
- A step that a client was told of is made then, whatever the receiver says.
- A table that comes back without such a step is not believed, unless both of its copies were lost.

So a lie shows as the wrong sound. Boxes record their version of the show in the same way, and the controller's door records each order to a clock.

## How it was checked

Every earlier planted fault is still caught. `test_check_steps.py` adds forgeries in which a receiver's steps and its sound agree with each other, so that only the clients' side can give them away.
One of the earlier tests passed only because its forgery had left the steps alone. With them forged too, a late recall at a new receiver went unseen, and that is now a rule of its own.

## The cost

Release 0.1.0 wrote no steps. On its evidence, `play`, `ack` and `keep` are `untested` if the night had requests.
