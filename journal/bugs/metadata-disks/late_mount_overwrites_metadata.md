# Cores that start before their metadata disks are mounted erase or disown the replicas on them

**Found by** an independent test of disks (a model).

**How it showed.** After a power loss, five cores started on empty mount points. When the disks were mounted, each copied
its empty replica over both real ones. If three cores were stopped first instead, each took its intact replica for an old
copy and gave up its vote, so that no majority remained.

**Cause.** An empty mirror got a label from the clock, which outranked the real one, and recorded it on the spares.

**Fix.** A core's empty mirror is provisional until it installs a snapshot. Its labels count milliseconds, so they rank
below all others without a new format. It writes nothing to the spares' records and changes no other mirror's label.
When one appears, the core exits, and its next start uses it. A core that has received state from the other sites keeps that.

| Other option | Why not |
|---|---|
| Refuse to start empty while the spares record a mirror | A site with two new metadata disks must rejoin by itself |
| Move the other replica aside | It keeps the data, but the federation still needs a restore |

**Tests.** `TestEmptyMirrorYieldsToALateMountUntilItIsConfirmed`, `test/reproductions/loss/late_mount_overwrites_metadata.py`.
