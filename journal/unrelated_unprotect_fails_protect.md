# `protect PATH` fails for an `unprotect` of an unrelated path

**Found by** an independent test of recorded histories (a model).

**Trigger.** plain use. `runs/` has a link to `shared/calibration`. During `protect survey:runs`, the owner runs
`unprotect survey:scratch`.

**Expected.** exit code 0, as without the link.

**Got.** exit code 1, `"scratch": left out, because unprotect released it during this protect; run protect again to
save it`. The protect never covered `scratch`, and its snapshot is complete. No data is affected.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/agent/protect_snapshot.go:177 (`isScanned`) is true for every path once any link
target was scanned. Inferred from the code, which predicted the result.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: compare the released paths with each batch of link targets.

**Test.** `test/reproductions/wrong/unrelated_unprotect_fails_protect.py`, an expected failure.
