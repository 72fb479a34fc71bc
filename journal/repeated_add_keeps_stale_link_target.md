# A repeated `project add --links content` keeps the old version of a link's target

**Found by** an independent test of sharing (a model).

**Trigger.** plain use. Add `survey:results --links content`, where `results/data.csv` links to `../raw/data.csv`.
Rewrite `results/data.csv` and `results/summary.txt`. Run the same `project add` again.

**Expected.** the reader gets version 2 of both, as after a first addition.

**Got.** add and fetch exit 0. The reader has `summary.txt` version 2 beside `data.csv` version 1.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/core/catalog/links.go:245-278 (`hasTarget`) checks that an item exists, not its
hash, so links.go:226 skips the target, although the agent has just scanned it. Inferred from the code.

**Same mistake elsewhere.** with `--snapshot N --links content`, links.go:259 accepts a target of any other version
(not run).

**Status: open.** No fix has been tried yet. Suggested: under `--links content`, pin a target again if its item
differs from the selected source, unless it is FIXED.

**Test.** `test/reproductions/wrong/repeated_add_keeps_stale_link_target.py`, an expected failure.
