# Disks that become read-only together keep matching shares

**Found by** the fix for [disks that fail in turn](read_only_disks_keep_matching_shares.md), as its remainder (a model).

**How it showed.** Two disks became read-only between two checks of a gateway, and `disk remove --config` removed each with
exit code 0. Together they gave an administrator's profile.

**Cause.** Both have a share of one key, and the files that it seals.

**Status: open; resealing cannot fix it.** Any two disks must yield the secrets, and these two can no longer be changed. Only
destroying one, or replacing the secrets themselves, helps.

**Test.** `test/reproductions/access/simultaneously_read_only_disks_combine.py`, an expected failure.
