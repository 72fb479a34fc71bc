# Disk identity and health

## The problem

A label of 35c7da3 has an ID and a site name, and the store trusted it. `test/disks` on that binary:

| Case | Result on 35c7da3 |
|---|---|
| A disk of a pilot federation, from a site of the same name | Changed at once. The first file overwritten was not a fragment, but the gateway's spare copy of a key |
| One flipped bit in the label | The store exits: `belongs to site "rite02", not to "site02"` |
| `disk add` as root, on a mount point that the store's user does not own | Exit code 0 |
| Disks moved to another store | Never taken over |

The pilot case showed a second fault. Key files merge by generation, which is a time, so a newer pilot's
credentials on a spare directory would win over the node's own.

## Where the binding is stored

| Option | Outcome |
|---|---|
| New fields in the format 1 label | 35c7da3 ignores them, but a stored file would change before the activation |
| No record before the activation; compare fragments at each start | A store that restarts with only retired fragments refuses its own disks |
| A list in the node's state | `disk add` runs in another process, and a moved disk does not carry it |
| A second file until the activation, then format 2 | Chosen. Format 2 also makes a pilot on 35c7da3 refuse the disk |

The checksum matters because a flipped digit is otherwise a valid new ID, all of whose fragments are
orphans. The test flips every bit of each file.

A registered ID is no evidence, since 35c7da3 registered any disk. It only limits which disks an
administrator can take over. A manifest that names the disk counts like a matching hash, so a disk with
nothing but a reserved upload is bound. The first report waits for these decisions: a store that reported
all its disks as failed for a second at each upgrade would start repairs.

A check every 2 s leaves a window in which another disk can be mounted. The store therefore compares the
locked directory with the path before each change, for one `stat`. The lock keeps the file system busy; a
lock on a socket name would not, but it does not reach across containers.

## Probes

A direct read finds a dead device, but not a frozen or read-only file system, so the probe also writes.
It uses direct I/O and no `fsync`, which would commit the journal of a busy disk every 10 s.

A slow disk is not failed. Two failed disks make every group of a store unreadable, and load slows all
disks at once. So the limit is relative to the other disks, and the only effect is that the disk gets no
new fragments. The limits are estimates; no failing drive was measured. With a delay of 3 s on each probe,
the first monitor never reported the disk. Its ticks fell due during a probe, so the next one followed at
once, before the simulated delay was armed again. The pause now starts at the end of a probe.

A blocked system call cannot be cancelled. Each disk has one monitor, so a hung probe is one thread.
Deletions, corrections and repairs abandon a call once a disk hangs. The call keeps its stripe's lock,
since it may still remove a file; that stripe waits for the disk at this store, and the others continue.
Abandoning single reads was rejected: a late read would write into a recycled buffer.

## Shared devices

The resolver reads sysfs and the mount table under a root directory that a test can replace. Only the
fake tree covers partitions, LVM and btrfs. A later disk on a shared device is failed and stays readable,
rather than stopping the store: one wrong `disk add` would otherwise cost the store at its next start.

## Moved disks

`disk add` only changes the node in the label. The new store's reconciliation then finds intact groups
that the manifests place at an unavailable store, and has them adopted, as after a restore. In the test,
which moves the disks before the core has noticed the old store's death, that took 60 s: one
reconciliation interval. The first `disk add` returned on the old store's record, which was still `up`,
and now waits for the new store's. The old record is dropped once it is empty, because `disk remove`
would evacuate the disk from both stores.
