# The earlier of two versions that outlive their snapshots cannot be read

**Found by** an independent test.

**How it showed.** It was listed as durable, but `--snapshot 0` gave the later version, and `--at` none.

**Cause.** A time excluded such copies, since they are only parts of pruned snapshots.

**Fix.** `--snapshot 0 --at TIME` includes them. `--at` alone still does not.

**Tests.** `TestSnapshot0HasACopyThatOutlivesItsSnapshots`, and the script `earlier_pinned_version_cannot_be_read_after_removal.py`.
