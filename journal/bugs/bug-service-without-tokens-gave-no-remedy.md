# A service with no tokens refused a mute, and gave no remedy

**Seen.** Installed by the manual for loopback only, it took changes from root alone.

**Found by** an independent test of the safer defaults.

**Cause.** Without tokens, only root and the controller's own user are operators, and nobody is a service's user.

**Fix.** The refusal names `sudo` and `--tokens`. The manual keeps `tokens` for a service on loopback.

**Cost.** Such a service's console needs a token.

**Test.** `test_the_first_pages_plant_obeys_no_other_user_of_the_desk`, which needs root.
