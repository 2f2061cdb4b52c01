# Judging routes that change

**The problem.** The checker knew one patch, the show file's, and any other route was a violation. With a crew at work
it must know what each output should play at each moment, without asking the controller, while requests are pending,
retried, overtaken, or lost with a disk.

## Where requests are recorded

| Option | |
|---|---|
| In the scenario's crew | Sees exactly what a client sees, but an edit made by hand during a run would break `play`. |
| **At the controller's door** | Sees every client, and sees an acknowledgement no later than any client can. Chosen. |

The crew also writes down what it was told. That gives `route_ack_ms` its HTTP, and catches an answer made up on the way.

## How the history is checked

Only the last of these was built; the first two were set aside on paper, so they have no figures.

- *Compare table versions.* That is the controller's opinion.
- *Search for one order that explains the outputs,* as a linearizability checker does. Each request in doubt doubles the
  search, and a controller that is away for 8 s leaves about 80 of them.
- **Keep, for each output, the set of what it may play.** A request in doubt adds to the set, and an acknowledged one
  replaces it. That is linear, and exact whenever nothing is in doubt. It gives up two things: an output may go back and
  forth among the allowed routes while they are in doubt, and doubt that no later edit clears lasts to the end. So the
  standard scenario recalls a scene every 8 s, which clears all doubt.

## What it found

The club held in both worlds at the first try, which showed little. The festival and the swarm did better. Each fault of
the product's is a test in [changeover_test.cpp](../tests/plant/changeover_test.cpp) that fails without its fix.

| Found by | The product's fault |
|---|---|
| Stenholt | A show may route a desk's own stream back to it, but the controller refused such routes, and **dropped them from the table when it restarted**: five routes and 284,395 packets lost. Every scene that held one was refused too. |
| swarm 119 | A route that still waited for its stream was thrown away 60 ms before the scene that replaced it. The stream then came, and the route was acknowledged without ever having played. |
| swarm 516 | A retry that the store had lost was told a new sample, 1,968 after the one on which its receivers had switched. |
| swarm 685, 697, 834 | A thawed switch delivered old reports, and the controller believed the time in them for 3 s if no device was locked. Scenes were given samples up to 3.6 s in the past, and so switched raggedly. |

The checker was wrong more often than the product. These were our wrong guesses:

- *The same id with the same order is the same acceptance.* A store that loses a write gives the same order out again,
  in about one swarm seed in 300. The door now asks whether the desk knows the id.
- *An acknowledged retry takes effect at its new place.* The receiver may have taken it in at the first try, before a
  scene that has since replaced it. That is a lawful order, so such a retry is now in doubt.
- *A request means what it meant when it was accepted.* If both copies of the table are lost while it waits, a recall
  finds an older scene, or none.
- *A device joins its streams as it powers up.* With no controller it joins a second after it has show time, and a cut
  can take that join. A stream that was never forwarded leaves no record of being dropped.
- *A run of played packets lies within one route.* A screen whose route is removed and added again between two frames
  shows an unbroken run.
- *Controllers' files can be read one after another.* One may finish what the other accepted.
- *A request ends once.* A controller with an older store may acknowledge what it had called superseded.

## Where it stands

In the sim, changeover held on the club for 60 seeds in 60, and on Stenholt (143 million packets, no avoidable gap, 566
of 606 requests acknowledged, typically in 11 ms). Of 5,000 fresh swarm seeds with 170,000 requests, six failed, each
through a fault in the checker that has since been mended.

The 10,000 seeds of `make soak` then failed in four. One was the checker's ([checker.md](checker.md)). The others:

| Found by | The product's fault |
|---|---|
| swarm 106458 | A route that still waited for its stream was replaced while its first two packets were on their way, and lost them. |
| swarm 107712, 108919 | An old store's queue held a swap that had since been superseded. It was worked out again on the present table, and so borrowed a later edit's proof. |
| reading, after swarm 21836 | `superseded` was said before it was saved, so a crash could take it back. |
