# A complete snapshot has a file and a directory at one path, and its restore fails

**Found by** an independent test of backup, restore and upgrade (a model).

**Trigger.** plain use. Under 35c7da3, save `results/part`, replace the directory by a file `results`, and save
again. Upgrade. `protect survey:notes` exits 0 with snapshot 1, `complete: true`.

**Expected.** `fetch --snapshot 1` restores the tree.

**Got.** exit 1. It writes the long-deleted `results/part`, and not the current file `results`. `ls --snapshot 1`
lists both. A file that became a directory fails the fetch too. A later full `protect` does not correct snapshot 1.
(`fetch --at` of 35c7da3 also failed on such copies; the snapshot inherits that.)

**Runs.** 4 of 4; 2 of 2 controls (the first protect scans the path) passed.

**Probable cause.** internal/server/core/catalog/snapshot.go:139 and internal/state/durability/tree.go:175 choose a
base copy for each path alone, ignoring later copies of its ancestors or descendants. Inferred from the code.

**Same mistake elsewhere.** `--snapshot 0` (seen). `snapshot list` omits carried base files from its counts: "1
file" for a snapshot with 16 listed entries (seen once).

**Status: open.** No fix has been tried yet. Suggested: hide a base copy that a later one of an ancestor or
descendant contradicts.

**Test.** `test/reproductions/wrong/snapshot_has_file_and_directory_at_one_path.py`, an expected failure.
