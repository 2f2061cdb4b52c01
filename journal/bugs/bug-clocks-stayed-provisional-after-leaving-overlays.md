# Clocks stayed provisional after a plant left its overlays

**Seen.** A plant that the last release ran on overlays was upgraded by the manual. It kept its keys, disks and store, and played. But `status` said FAILING from then on, with provisional time at every clock.

**Found by.** An independent test, with the real release.

**Cause.** A vote belongs to a box's name and MAC addresses, and memory ports have other addresses than the overlays' interfaces. So every voter was a spare at once. The rule is right, since a copied disk must not bring a second vote.

**Fix.** The upgrade ends with one `corvane order declare-off`.

**Test.** By hand, since it needs the release: with one grandmaster and with two, the plant was protected after the order, and after a further power cut.

**Cost.** One more step.
