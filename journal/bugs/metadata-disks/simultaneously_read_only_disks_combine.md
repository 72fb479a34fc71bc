# Disks that become read-only together keep matching shares

**Found by** the fix for [disks that fail in turn](read_only_disks_keep_matching_shares.md), as its remainder (a model).

**How it showed.** Two disks became read-only between two checks of a gateway, and `disk remove --config` removed each with
exit code 0. Together they gave an administrator's profile.

**Cause.** Both have a share of one key, and the files that it seals.

**Fixed in part.** On the store's machine, `disk remove` and `disk replace` no longer release a mounted disk that has a share
which takes no write, if another such disk has a share of the same key. They take it out of use, and exit 1 until `--erased` attests
its destruction. They cannot see a disk that is unreadable or already detached.

**Status: a limit of the trust model for those; no node can fix it.** In one history, all but two disks are destroyed, and those two must yield the
secrets. In another, the same two stop taking writes at that moment, and are discarded. Their bytes are equal in both. A higher
threshold would only move the case to three disks. Only destroying one, or replacing the secrets themselves, helps.

**Tests.** `TestDiskWithAMatchingUnerasableShareMustBeDestroyed`, and in `test/reproductions/access`,
`removal_releases_disks_with_matching_shares.py`. `TestLimitDisksThatBecomeReadOnlyTogetherCombineOnlyWithEachOther`
tests this limit of the [trust model](../../../docs/promises.md#discarded-disks).
