# An island that restarted from an earlier file locked by itself

**Seen** In a split, every box of the half with no controller restarted on an empty disk, from a file in which its grandmaster was the only voter. Both halves said locked, 4.9 ms apart.

**Cause** A file's list of voters was believed with nothing to confirm it.

**Fix** A host whose settings are only a file's says at most `holdover` until the list is confirmed: by a controller, by any clock that has heard one, by a `declare-off`, or by every device of the file, or every switch that has devices, answering.

**Test** `AnIsland.ThatHasOnlyAFileWithOtherVotersDoesNotLock`, `AFirstNight.WithNoControllerLocksOnceEveryDeviceAnswersOrTheCrewSaysSo`.

**Cost** A first night with the controller, a switch and some device off plays in `holdover`. No node can tell it from the night above, so it gets the answer that says less, and the checker demands no lock of it.

**Open** (`island-from-another-file`) The earlier file names nothing beyond the island, or the island has a controller that starts from that file on an empty store. Take night A, the first night of that file's show,
with everything on. Take night B, the split above. Every node of the island has the same file, the same empty disk and the same messages in both. A must lock within 5 s, and B must not. To say less here would mean that no show
could ever lock without an order from the crew, so it locks.

The same holds for an island whose clocks all go back to disks from before an apply added voters: night A is then a night before that apply.

**Checked.** An independent reader cut the trunk one way, and made it flap and lose, after such a restart; it held. The cost was wider than the proof, and [is narrowed](bug-first-night-stays-in-holdover.md).
