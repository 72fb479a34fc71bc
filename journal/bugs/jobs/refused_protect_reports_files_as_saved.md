# A refused protect reports files as saved

**Found by** an independent test of the core (a model).

**How it showed.** A `protect` exceeded the quota after its first stripe, exited 6, and printed "Saved 8192 new files". No snapshot had them, and `ls` showed none as durable.

**Cause.** The command printed its progress counters as the outcome, also after an error.

**Fix.** After an error without a snapshot or a failed file, the text says that the protect has not finished, and `file_count` and `total_bytes` are 0.

**Cost.** A project's protect that fails late reports 0 even for the collections that it has verified.

**Still open.** If single files have failed too, the counters are printed as before, since the result looks like that of a project's finished protect. `snapshot_id` is then null. `job list` also shows the counters of a failed job.

**Test.** `TestUnfinishedProtectReportsNoFileAsSaved` checks the output only, and was not run without the fix. The script that showed the bug holds with it.
