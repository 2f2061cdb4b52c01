# The product is built apart from its laboratory

**The problem.** An installed sender with no input sent the test signal, white noise at -18 dBFS, while `status` said
PROTECTED. Every rack also rendered that signal for each packet that it played, to compare real sound with it. The cause
was the structure: the installed node was one more world inside the test bench, and took the bench's converters.

**The choice.** `src/` is what a rack runs, and `lab/` is what proves it. Each layer names the layers that it uses, and the
build refuses any other include. The laboratory reaches the product through three arguments, and no global state:

| Argument | What the laboratory gives |
|---|---|
| `cli::LaboratoryCommands` | `rehearse`, `check`, `up`, `fault`, and its additions to `plan` and the nodes' commands |
| `cli::NodeHooks` | a node on modelled cables, or under a probe |
| `recording::KnownContent` | the test signal and picture, which senders capture and outputs are compared with |

A rack's `corvane` runs `corvane-lab` in its place for those commands, if that is installed beside it. So every documented
command still works under one name.

| Option | Why not |
|---|---|
| A flag that turns the test signal off | The wrong default would stay one flag away, and every rack would still carry the simulator. |
| Send silence when there is no input | Receivers would play it as sound, and `status` would say PROTECTED. |
| A global function pointer for the probe | It was tried first. An argument is as short, and shows who calls it. |

**What was checked.** The move alone changed no behaviour: with seed 7, the sim's evidence for the club and Stenholt on
bad-night, changeover and clock-wars is byte for byte that of `c984229`, but for the manifest's wall time, cores and memory.

**The cost of a change.** `show/show.hpp` included all of `timing/settings.hpp` for the sake of one struct, which is now
`timing/profile.hpp`. Layers were one chain, so every test program linked all those below its own.
