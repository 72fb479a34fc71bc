# Repair puts fragments outside a confirmed region after a site joins

**Found by** an independent test of the documented limits (a model).

**Trigger.** ordinary fault. `patients/north` has region north, and `patients` has region union, which contains
north. A site joins north but not union. A holder is destroyed and declared lost.

**Expected.** no fragment outside union, or a refused join.

**Got.** three fragments at the new site. `fsck` exits 0.

**Runs.** 2 of 2; 1 of 1 controls passed.

**Probable cause.** internal/base/region/region.go:16 compares present sites only, and
internal/state/placement/table.go:150 checks only the stripe's and the collection's region. Inferred; the code
predicted the result.

**Same mistake elsewhere.** client/protect.go:158 and internal/state/durability/blob_reuse.go:42 rely on the same
containment (not run).

**Status: open.** No fix has been tried yet. Suggested: possible. Record every containment on which a rule or link
has relied, and refuse an admission that breaks one. Alternatively, record all required regions in the stripe and
check each.

**Test.** `test/reproductions/placement/later_site_receives_group_outside_region.py`, an expected failure.
