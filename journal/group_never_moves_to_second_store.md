# A dead store's groups are never rebuilt on the site's new store

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary fault. A region has four sites. One site's store machine dies: `node declare-lost store`, then
`site add-node store --name store2` with empty disks. (`--name store --replace` is refused for the first store.)

**Expected.** the groups are rebuilt on store2, a legal target: one group per site, distinct disks, inside the
region.

**Got.** margin 1 after 60 s, no pending repair and no warning.

**Runs.** 3 of 3; 1 of 1 control (a fifth site in the region) passed.

**Probable cause.** internal/state/placement/replacement.go:72 restricts a site to the store that held the group,
even a lost one, and validator.go:139 refuses a second store. Inferred from the code.

**Same mistake elsewhere.** `disk remove` of the lost disks waits for this repair. "Remove a store" has no target
either, and with spare sites it copies everything across the links (inferred).

**Status: open.** No fix has been tried yet. Suggested: allow the same group at another store of its site when the
first is lost or being emptied.

**Test.** `test/reproductions/hang/group_never_moves_to_second_store.py`, an expected failure.
