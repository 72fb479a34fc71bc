# A removed and erased disk receives its site's keys again

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After `disk remove --config`, a new file system with only `lost+found` was mounted at the disk's
path. The nodes copied their keys to it, and two such disks yielded the site's authority.

**Cause.** The path stayed in each node's `spare_directories`, and any entry made a spare's disk count as working.

**Fix.** `lost+found` no longer counts. `disk remove --config` and `disk replace` to a new path delete the disk's spares
from the configurations, which a running node reads before it uses a spare.

**Cost.** A spare on an otherwise unused disk needs its directory to be created by hand.

**Tests.** `TestNewFileSystemGetsNoKeys`, `TestRunningNodeStopsWritingToTheSpareOnARemovedDisk`, and
`test/reproductions/access/erased_disks_receive_keys_again.py`.
