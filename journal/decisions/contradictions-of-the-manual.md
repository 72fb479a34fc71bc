# Twelve pairs of statements contradicted each other

A review (a model) of the manual of 359f116d listed them. The rule was to keep the stronger statement and make it true.

| Subject | Result |
|---|---|
| What `archive` permits deleting | The product was fixed: it fails for whatever no copy keeps |
| Regeneration from a changed original | The promise meant that no changed byte is sent, and now says so |
| Pledges | The activation's trailers wait for room. Fragments that a restore finds are already on the disks, so the promise names them |
| Mixed S3 versions | Fixed for replaced disks and for one profile. The remainder is a known issue |
| Late commands | A revocation that other users keep overtaking must still apply. The promise says so, and links the one description |
| Order of listings | The design described only `KeyOrder` |
| Life of a pinned copy | The product was fixed |
| Frozen projects | The deletion needs `--allow-frozen`, which the promise names |
| Text of symbolic links | It is metadata at every site. The guide and the trust model now list it |
| Nodes of 35c7da3 and cbb6760 | They are refused, so the statements on their behaviour are deleted |
| Time to notice an unreadable store | With many stores at a site it exceeded the promised 35 s. That was [mostly fixed later](../bugs/stores-and-repair/unreadable_store_among_many_keeps_margin.md) |
| Exits of a core | The promise now lists the late mount. The campaign stays stricter |

## Five promises had become weaker

A later review (a model) compared the promises with those of 359f116d. The table above had broken its own rule twice, and three fixes had changed a promise.
Each has its earlier text again, and each gap a row in the known issues, with a test that asserts it.

| Promise | Gap | Why the product keeps the gap |
|---|---|---|
| No node exits | A core exits at a late mount, as in 359f116d | That is the cost of [not erasing the mounted replica](../bugs/metadata-disks/late_mount_overwrites_metadata.md). A restart within the process would avoid it, and was not tried |
| A frozen project's copies cannot be released | `project delete --allow-frozen` | 359f116d needed no flag. Without the override, a project that was frozen by mistake would hold its copies for good |
| `site leave` waits for unreadable stores | Not for one beyond its grace period, once the site's disks are empty | The necessary cost of [ending that leave](../bugs/sites-and-identity/unrepairable_stripe_blocks_every_leave.md). Empty disks cannot help that store |
| Only narrowings wait for `disk remove --erased` | Some repairs wait too | The necessary cost of [one group at each site](../bugs/stores-and-repair/only_target_with_removed_disk_gets_second_group.md): no program can tell a dead disk from a detached one |
| A new file hides an archived one only until it is deleted | Readers without snapshots do not get it again | The necessary cost of [not revealing a redacted version](archive.md). It already had its row |
