# A manager whom a restore revives removes other users' files from a project

**Found by** an independent test (a model).

**Trigger.** A restore loses the revocation of a manager, who runs `project remove` during the suspension.

**Cause.** Removals were exempt. A removal ends the pin of a version, so the next sweep after the confirmation could delete
its last copy.

**Fix.** `Apply` refuses it until the project and the manager's site are confirmed. The owners of the project and of the
files still remove and withdraw. A manager still revokes, which a grant undoes.

**Tests.** `TestUnconfirmedManagerRemovesOnlyOwnFiles`.
