# `protect PATH --region R` exits 0 while a file of PATH is stored outside R

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. `protect survey:restricted --region north`; `protect survey:` saves `inbox/patients` and a
neighbour in one wider stripe; move `inbox/patients` into `restricted/`; repeat the first command.

**Expected.** the wider stripe is compacted and deleted before exit 0, as in a first narrowing (docs/regions.md:
"content that another path has put into a wider stripe counts too").

**Got.** exit 0. The wider stripe with the whole file stays committed at sites outside north.

**Runs.** 3 of 3; 2 of 2 controls (first narrowing after the move) passed.

**Probable cause.** internal/state/durability/narrowing.go:38: a path under a confirmed rule enters neither `begin`
nor `finish`, so `findMovableData` never runs. The upload replaces the blob and leaves the old record as garbage.
Inferred from the code; matches the control.

**Same mistake elsewhere.** copies instead of moves, and `protect PROJECT: --region` beneath a confirmed rule, use
the same shortcut (not run).

**Status: open.** No fix has been tried yet. Suggested: if the collection has wider stripes, search for wider data
under confirmed rules too.

**Test.** `test/reproductions/placement/repeated_narrowing_skips_moved_file.py`, an expected failure.
