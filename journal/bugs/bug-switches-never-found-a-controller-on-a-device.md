# A change of keys took the time from a plant whose controller ran on a device

**Seen.** Under `corvane run`, no `corvane switch` was ever heard. `key change` retired the old keys without them, and every clock unlocked for good.

**Found by.** An independent test.

**Cause.** A switch reported only to the address that its file gives the controller's own box.

**Fix.** A switch reads the beacons that it floods, as hosts do, and reports to where they come from. Its file's address serves until then. That also finds a controller which an apply has added.

**Test.** `test_switch_keys.py`.

**Cost.** A boundary switch checks the tag of each message to everyone: two a second for each controller and generation, and one for each scene.
