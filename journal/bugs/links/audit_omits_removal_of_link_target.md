# The audit omits that a target left with its link

**Found by** an independent test of the clients (a model).

**How it showed.** `audit` of a target's path listed its addition and no removal.

**Cause.** The history has only the paths that a request names.

**Fix.** The audit derives further `remove` records from the stored change. Adding the targets to the record of the history
was dismissed: a directory can leave in part, and the audit would then hide later reads of the part that stayed.

**Tests.** `TestSnapshots/unlinked-audit`, and `test/reproductions/wrong/audit_omits_removal_of_link_target.py`.
