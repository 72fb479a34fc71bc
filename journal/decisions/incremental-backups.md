# Backups that cost what has changed

**Problem.** `compact` and `archive` wait until three sites have a backup after their log entry. Each request made every site
write all groups again: by calculation 51 GB at 900 million entries, for a change of a few hundred bytes.

| Option | Why not |
|---|---|
| A Pebble checkpoint, by hard links | It shares its tables with the state that it must outlive, and is no file that an operator can copy |
| The keys that have changed | Pebble drops tombstones, so it needs a snapshot that stays open for a day, or a journal of keys on every write |
| Segments appended to the last backup | A torn end would have to be accepted, and a truncated copy would then pass its check |
| A chain of increments | Each costs less, but one lost file breaks all later ones, and the archive's limits must follow the chain |
| **One file with the log entries since the last full backup** | Chosen |

A replica already keeps log in proportion to its state, so the entries are there for as long as they are cheaper than a full
backup. When they are not, or exceed a quarter of its size, the core takes a full one. A restore installs the base, applies the
entries and compares the running hash. That also reuses the stream of chunks, so a running core serves its increment to a restore
at another site like any backup.

**Costs.** An increment relies on a base that is up to a day old, so each one first reads its base from the disk and compares
the checksum. A check of the size alone, the first design, let [a damaged base count](../bugs/restore/increment_on_damaged_base_counts.md).
A request therefore still reads the whole state once, but neither iterates nor writes it: 0.4 to 1.8 s of CPU time for 512 MiB, in three runs
on an overloaded machine. The base is known only in memory, so the first request after a restart is a full backup.

**Result.** After three small compactions beside 14,000 files, the test requires an increment below a tenth of its base, and restores from it.
No time was measured at a size where it matters; at 200,000 files the full backup was about 0.9 s of a core's CPU time in `compact`.
