# A dead store's groups are never rebuilt on the site's new store

**Found by** an independent test of stores and repair (a model).

**Trigger.** ordinary fault. A region has four sites. One site's store machine dies: `node declare-lost store`, then
`site add-node store --name store2` with empty disks. (`--name store --replace` is refused for the first store.)

**Expected.** the groups are rebuilt on store2, a legal target: one group per site, distinct disks, inside the
region.

**Got.** margin 1 after 60 s, no pending repair and no warning.

**Runs.** 3 of 3; 1 of 1 control (a fifth site in the region) passed.

**Cause.** The planner and the validator bound a group at a site to the store that first held it.

**Fix.** Under version 3 the same group of a committed stripe may be placed at another store of its site, on disks
that no other placement names. A group whose disks are being removed prefers such a store. A store that has received
the disks of the group is no target, because it adopts the group.

**Cost.** It needs federation version 3.

**Test.** `TestGroupOfALostStoreIsRebuiltAtAnotherStoreOfItsSite`, `TestGroupOfAnEmptiedStoreStaysAtItsSite`, and
`test/reproductions/hang/group_never_moves_to_second_store.py`.
