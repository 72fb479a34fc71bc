# Disks that moved to another machine keep matching shares of a sealing key

**Found by** an independent test of the fixes (a model).

**How it showed.** A store's disks moved to a machine without the gateway, as the runbook says. Two of them were later
removed with `disk remove --config`, at different times. Together they gave an administrator's profile.

**Cause.** The disks took the gateway's spare directories along. The gateway could no longer erase their shares, and
`disk remove` handled only the nodes that are configured beside the store.

**Fix.** `disk remove --config` and `disk replace` also erase the shares of every other node on that disk. Erasing them
at the move would destroy the last copies if the old machine is dead. A disk that cannot be written keeps its shares, like
[two that are taken together](removed_disks_keep_matching_shares.md); the command says so if an erasure fails.

**Tests.** `TestRemovedDisksKeepNoShareOfANodeOnAnotherMachine`, and
`test/reproductions/access/moved_disks_keep_matching_shares.py`.
