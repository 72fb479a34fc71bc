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
| Time to notice an unreadable store | Not resolved: with many stores at a site it exceeds the promised 35 s. It is a known issue |
| Exits of a core | The promise now lists the late mount. The campaign stays stricter |
