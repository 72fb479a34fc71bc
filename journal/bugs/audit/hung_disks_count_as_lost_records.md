# The audit reports records on hung disks as lost

**Found by** an independent test (a model): `audit_reports_records_on_hung_disks_as_lost.py`.

**How it showed.** `audit` exited 5 while both metadata disks of a core hung, and 0 afterwards.

**Cause.** The listing of the segments discarded the disks' errors, so a segment seemed to have no copy.

**Fix.** An incomplete segment is unavailable, with exit code 4, while a disk hangs. Retention deletes nothing meanwhile.

**Test.** `TestRecordsOnHungDisksAreUnavailableAndNotLost`.
