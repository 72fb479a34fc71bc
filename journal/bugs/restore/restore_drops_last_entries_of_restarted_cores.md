# A restore drops the last entries of restarted cores

**Found by** an independent test (a model).

**How it showed.** After a crash of all sites, `core restore` exited 0 without an acknowledged snapshot and withdrawal that two running
cores had in their logs.

**Cause.** A running core offered only its applied state. Without a leader, that ends at the stored commit index, which lags.

**Fix.** A core lists where its logs end, and sends the state after a whole log, which it applies in memory. The restore asks for that
unless some node has an entry of a later term, as for a reset replica. The merge of revocations reads the same state. That replay uses
the machines without their observers, which would have cached totals and command indexes of uncommitted entries. A core that lists no
log ends is of an earlier release, and is named as such.

**Cost.** A group applies nothing while its whole log is sent, which happens only without a majority.

**Test.** `TestRestoreTakesTheWholeLogOfARunningCore`. The script is `restore_drops_last_entries_of_restarted_cores.py`.
