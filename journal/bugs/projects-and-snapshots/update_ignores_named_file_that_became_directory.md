# An update ignores a named file that has become a directory

**Found by** a tester (a model). A regression of 9c4609e9.

**Symptom.** A file is added by name inside a mirrored directory, and is then replaced by a directory. `project update` exits 0 and shares nothing of it,
and a member's fetch exits 5 for the old item.

**Cause.** The file's rule covered all paths beneath it, and permitted no change of type.

**Fix.** Within a mirrored directory, a file's rule only keeps its item when the file is gone (`PathRules.IsMirrored`). A file that is named beneath the former
file gets its own rule. The reference model of projects had the same mistake, and now requires the mirroring.

**Cost.** One more lookup of rules for each named file.

**Tests.** `TestUpdateMirrorsANamedPathThatChangesItsType`, `TestProjectMatchesModel`.
