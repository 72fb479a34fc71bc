# An audit log that knows what it has lost

## The problem

Replacing both metadata disks in turn lost 6 of 8 records, and `audit` exited 0. Segments were copied to a
replaced disk only at a start, and a missing segment looked like a quiet day. A flipped bit in a record's
size looked like a torn tail. `protect` and `unprotect` were not logged, nor did a collection's trail show
who was granted a project that held its files.

## Options for detecting a loss

| Option | Outcome |
|---|---|
| Chain each segment to its predecessor | A new format, and it cannot show the loss of the newest segments or of all |
| Record segments in the `access` group | Works after any local loss, but logging a read would depend on a majority |
| An inventory with the site's keys, which have a copy on a fragment disk | Chosen. No change of format, so it works before the activation too |

The inventory has a lower bound on each segment's size, saved with its first record and then every second.
A rollback that loses less than the last second before a crash is not seen.

## Where changes of copies are logged

The replicated history would survive the loss of a site, but would add an `access` entry to every stripe's
commit. They go to the site's log, like reads. A release is logged before it is proposed, because it takes
effect even if its caller disconnects. A `protect` is logged after the commit, so refused commits leave no
record.

A collection's projects are found by reading all project records at query time. An index would need a
migration, and would not cover the history that 35c7da3 wrote.
