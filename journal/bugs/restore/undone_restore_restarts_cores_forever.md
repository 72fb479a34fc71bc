# The cores restart for ever after a mistaken restore

**Found by** an independent test (a model).

**How it showed.** Each `core recover` gave three of five voters their majority for under a second.

**Cause.** With a majority, each core abandoned the mistaken history's cached registry and restarted, which began its wait again. It
then took that registry again from a reset core that was still empty.

**Fix.** A core with a replica of the earlier history refuses the abandoned registry. An empty one takes it, because the administrators
may have chosen that restore after all. A core that restarts within its process repeats its `core recover`.

**Test.** `TestOneRecoveryEndsAMistakenRestore`, `TestOnlyAnEmptyCoreTakesTheRegistryOfAnUndoneRestore`. The script is
`undone_restore_restarts_cores_forever.py`.
