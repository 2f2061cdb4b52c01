# Copying a deployment again took a standby's new key, or brought a deleted one back

**Seen.** After `key change`, a second copy of the folders left the standby with no key that any box accepts. After `key retire --forget`, it let the deleted key in again.

**Found by.** An independent test of deployment.

**Cause.** Only the machine on which the command ran kept a copy, and that counted only if its newest generation was higher.

**Fix.** Key files of one plant are ordered by their newest, oldest and retired generations. A controller with a state folder keeps there the keys with which it has heard a box.
Those outrank an earlier file, and one with another key under the same number, which also raises `wrong-key`. A file from `key new` still replaces them.

**Cost.** One more copy of the show's key on each controller's machine, with mode 600.

**Test.** `DeployedKeys` in `key_file_test.cpp`, and `test_deploy_restarts.py`.
