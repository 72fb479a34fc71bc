# `core reset` waits for a hung disk without a message

**Found by** a review of the code (a model), and then shown with a mount that never answers.

**Symptom.** `core reset` still ran after 45 s.

**Cause.** The offline commands use the replica's directories without the guard of the mirror.

**Fix.** `core reset` and `core restore` first probe each directory through the guard, and exit with code 4, naming
the hung one. Skipping it would be no reset, because its replica returns with the disk. A disk that starts to hang
during the command still blocks it.

**Tests.** `TestOfflineCommandsRefuseOnlyAHungDisk`, `test/reproductions/hang/reset_waits_for_hung_disk.py`.
