# Any local user could patch, and could receive root's commands

**Seen.** With no tokens, every user of the desk was an operator. `sudo corvane route add` went, with its token, to whichever user had a rig or port 8480.

**Found by.** A review of the defaults.

**Cause.** Loopback was taken for one person, and root was exempt from the check of a plant's owner.

**Fix.** The kernel says whose each loopback socket is (`sock_diag`). With no tokens, only root, the controller's user and whoever started it with `sudo` are operators.
A closed socket reads as root's, so it counts as nobody's. Root asks another person's rig only by its process id, and no command falls back on another person's port 8480.

**Cost.** A service with no tokens takes changes only from root, so its console needs tokens. So does a kernel with no `sock_diag`.
A request whose sender has closed the connection before it is accepted changes nothing.

**Test.** `test_the_first_pages_plant_obeys_no_other_user_of_the_desk`, `ControlSocket.RootAsksAnotherUsersPlantOnlyByItsTrueProcessId`, `LocalUser.*`.
