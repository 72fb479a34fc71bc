# A `protect` of links during `unprotect` exits 0, but a link's target is released

**Found by** an independent test of suspected losses (a model).

**Trigger.** plain use. Run `unprotect survey:data` (30,000 files). After its first batch, run `protect
survey:links`, whose links point to the first and last file of `data`.

**Expected.** both targets are durable or neither is, or one command fails.

**Got.** both exit 0, and `unprotect` counts 30,000 released versions. `data/000000` is durable and `data/029999` is
not, which fits neither order of the commands.

**Runs.** 3 of 3; 2 of 2 controls (a protect of the whole collection, which fails with "left out") passed.

**Probable cause.** internal/state/durability/snapshot_stage.go:52 overtakes only releases that overlap the
requested path. `claimCopy` (line 221) cancels a link target's release without overtaking its `unprotect`. Inferred
from the code.

**Same mistake elsewhere.** none seen.

**Status: open.** No fix has been tried yet. Suggested: overtake the enclosing release whenever a stage claims a
released copy.

**Test.** `test/reproductions/loss/link_target_protect_splits_unprotect.py`, an expected failure.
