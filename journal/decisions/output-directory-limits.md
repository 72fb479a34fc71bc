# Full disks, few descriptors and refused modes

**Progress.** A fetch deleted its partial file at ENOSPC, to leave room. It also deleted an earlier fetch's when the
selected source lacked the file, or when the file duplicated one that had failed. All three now keep it.

**Stale partial files** were removed after their directory's last entry, which a full disk never reaches. Removing those
of the same name before the write would miss renamed files and directories, and a walk before every fetch would slow all
of them. So only a full disk starts the walk: the fetch lists the query again, removes what no entry can resume, and
repeats. An unlisted directory at the top may be another fetch's output, so its partial files are only named.

**Descriptors.** With a limit of 256, half went to files that waited for a sync, and 256 to cached directories. A retry
at EMFILE was rejected, because the failure of a socket marks a healthy store as down. Package `fetch/descriptors` gives
each consumer a share instead. Sockets are reserved when a chunk is admitted and not when it connects, where the wait
would count as a store's silence. The shares are estimates: key holders' connections come from a fixed reserve.
A first version locked the file after every block to count descriptors. For 10,000 small files and one of 512 MiB from the
origin, the median of 16 alternating runs rose from 0.81 s to 0.89 s. Without that lock it is 0.81 s against 0.83 s before.

**Refused modes.** A refused `chmod` failed a directory even if it would only have removed write permission. An entry now
fails only if the mode that it has lets more users read or search it. Clearing the bits of its children instead, as for the
output directory, was rejected, because that still exposes their names. A file is checked before its first byte.
