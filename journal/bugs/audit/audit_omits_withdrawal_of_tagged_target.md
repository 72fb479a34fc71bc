# The audit omits that a target left only a tag

**Found by** an independent test of the fixes of links (a model).

**How it showed.** The removal of a redirected link withdrew its former target from a tag, and `audit` of that target had no
record of it.

**Cause.** The audit derived the targets only of the version or tag that the removal named.

**Fix.** It derives those of every tag, and lists a tag if the target did not leave the current version too.

**Tests.** `TestSnapshots/unlinked-audit`, and `test/reproductions/wrong/audit_omits_withdrawal_of_tagged_target.py`.
