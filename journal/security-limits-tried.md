# The limits of security.md, and some leads, tried

Each had only been read. The question for each is whether it breaks a promise.

| Limit | Promise | What was run | Verdict |
|---|---|---|---|
| A box's key signs PTP and media for all, and can claim a later show (KB61) | D66: it commands no other device. D53 | `test_native_intruders.py`, `Keys.*`, `OldKeys.*` | The promises hold: that key patches nothing and speaks as no other node, and its claim goes with it. Setting time and forging a release with it were not run; the page says that both can be done |
| A lost store accepts retired keys (KB65) | D53 | `OldKeys.*`, `KeyChange.*` | [Broken, and mended](bugs/bug-an-empty-store-believed-a-retired-key.md) for the claims of a box outside the show. A retirement that the file does not record is still learnt only from a box. [An earlier key file](bugs/bug-an-earlier-key-file-undid-a-change.md) broke it too |
| New keys are sent under the old (KB65) | D51, D52 | `Keys.NoKeyCrossesTheNetworkInTheClear`, `DeployedKeys.AWhollyNewFileReplacesThem` | No promise is broken. The old show key derives all that a box has, so its holder can pose as any box |
| A forged packet plays without tags (KB66) | L9 | The forged streams of `test_native_intruders.py`, `Tags.*`, `Intrusion.*` | None plays with keys, which are the default. A foreign sender makes no tag |
| A guest hears every stream, and a stock election takes any clock (KB67) | D66, D67 | `Intrusion.*`, `test_wall_socket.py`'s veth, `test_in_a_stock_election_a_guest_leads_unless_its_socket_refuses_its_clock` | Both are so, and the guest sends as no node. Filling a trunk by joins was not run |
| Nothing is encrypted; tunnels, SAP and PTP management are not signed (KB69) | D66 | `ForeignRestart.AForged*`, `ManagementRequests.*`, `test_a_deployed_plant_obeys_only_the_crew` | Nothing was patched or moved. A tunnel is a trunk, for which see the intruders; no frame was forged into one, and mDNS and the registry were not tried |
| A new key file shares no key with a box that missed a change (KB80) | D51 | `KeyChange.BoxesThatMissedAChangeLockToANewKeyFileWhenAControllerIsInReach` | Not reproduced with a controller in reach, even when most boxes were away and the controllers had restarted. With none it is [a limit](../docs/reference/limits.md) |
| Two plants with one name are one show (KB31) | N97 | `test_a_device_does_not_play_another_plant_that_has_the_same_show_file` | Not with keys, which are the default. Equal SSRCs, and two boxes for one node with no controller, were not run |
| A sender with only an edited file is silent (KB78) | L31 | `test_limits.py` | It stands, is reported, and ends when a controller is back. A receiver cannot tell that file from one that swaps two names |

KB61, KB66 and KB67 were [later shown to break promises](untested-issues.md).

Three leads were run on a rig, and gave no wrong answer:

- **420 patches wait at once** for a box that is off. Each gets 202 `pending`, and none loses its connection (N100).
- **Over 1,000 are pending** for it. The next is turned away at once, with three remedies. A mute of `*` is still taken, and another rack is patched. That is the limit in [routes.md](../docs/design/routes.md).
- **A stream is removed while its `route add` is pending.** The old route goes too. The add had already replaced it in the list, and the removal is refused without `--remove-routes`, so the result is that of the two in order.
