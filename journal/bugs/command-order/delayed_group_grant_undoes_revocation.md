# A late grant to a group, or a late membership, undoes a revocation

**Found by** an independent test.

**How it showed.** A killed `grant study group:lab`, `group add lab bob` or `transfer group:lab bob` committed after `revoke study
bob` had exited 0, and Bob read again.

**Cause.** A revocation was ordered only with grants to the same user on the same name.

**Fix.** A revocation or demotion marks its name and its user. A grant to a group checks the name, and a membership or a group's
transfer checks the user. A fence on the current members or granted groups was rejected, because both halves can be late.

**Cost.** Two more marks. An unrelated revocation makes such a command repeat, and its console form fail. Anyone can revoke a user
from a project of their own, so a waiting client drops the check of the user after eight rejections.

**Tests.** `TestEveryPairOfCommandsOnANameIsFencedOrHasAReason`, and the scripts `delayed_group_grant_undoes_revocation.py` and
`delayed_group_change_undoes_revocation.py`.
