# Red and blue over a network with no multicast

**The problem.** Installed nodes need two multicast networks. Rented machines have one unicast network. The rig's gateway carries only the rig's own frames.

| Option | Why not, or why |
|---|---|
| One VXLAN for each leg, with every machine as a default remote | The sender copies every stream to every machine. Bridges cannot snoop inside one port. Not built. |
| The kernel's VXLAN multicast table | Something must fill it as routes change, and Debian 12's iproute2 cannot. Not built. |
| A tree of point-to-point tunnels, with the root as querier, as in `rehearse --native` | Every stream goes up to the root, wanted or not. Not built. |
| **The same tree, with no router ports** | Linux floods IGMPv3 reports like any link-local group, so each bridge learns which way each member lies. With `mcast_router 0` on every port, a stream follows those entries alone. |

Every bridge is a querier, so a part that is cut off keeps its memberships. A leave is queried only by the elected querier, on the port where it heard it. Bridges in other branches wait for the membership to age, so that is 90 s and not 260.

In each group of 8, 64 or 512 machines, the first forwards red and the second blue. Nodes are placed in the show's order, so a zone's streams mostly stay within a group.

## What failed

- **Dropping others' reports at each node's port with tc's `action drop`.** Some kernels lack that action. A classic BPF program that gives the verdict itself needs none.
- **A unit called `corvane-network`** would get the nodes' drop-in, which systemd adds to every name with that prefix and a dash.

`tests/blackbox/test_deploy.py` runs the scripts and settings on four namespaces. systemd loads the units there, but has not started them.
