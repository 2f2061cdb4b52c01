# NMOS dropped backup sources, named a dead sender, and never heard blue

**Seen.** Switching a receiver off and on lost its backup source. An activation that changed nothing renamed a foreign route, lost its backup and skipped samples. After a failover `/active` named the dead sender. An SDP with one section on blue was refused, or silent.

**Found by.** An independent test of the connectors.

**Cause.** A disabled route was rebuilt from its channels alone. A foreign stream was always named by its group, and the name is part of its id. `/active` read the first source. A lone section always went to red.

**Fix.** A disabled receiver keeps its listed routes, with their names and backups. `/active` describes the selected source. `/staged` still describes the first, or an empty activation would make the backup the only source. A lone section goes where its `mid` says; with none it is for red, as IS-05 has it.

**Cost.** None.

**Test.** `test_nmos_backups.py`, and `NmosParameters.PutALoneSectionOnTheLegThatItsMidNames`.
