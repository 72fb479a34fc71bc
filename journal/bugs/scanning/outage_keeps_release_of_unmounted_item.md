# With one store down, `protect PROJECT:` did not cancel the release of an unmounted item

**Found by** an independent test of the last fixes (a model).

**How it showed.** The published directory was empty, as if unmounted, so the item was still current. `unprotect` had
released its copy, and one of its stores was down. `protect PROJECT:` exited with code 5, and the only copy was deleted
after the retention period. cbb6760 kept it.

**Cause.** From federation version 3 on, a released and degraded copy is uploaded again, not reused. For a current
version only the commit of that upload cancelled the release, so the cancellation needed the original.

**Fix.** After any failure, a project's protect lists its items again and pins each copy that is still released, as
degraded. The command still fails, and the next protect checks the copy's redundancy before it reports it as saved.

**Not chosen.** Pinning every released copy before the uploads would add a pin and an audit record to successful
protects too.

**Cost.** One more listing in a protect that fails. A protect that is interrupted or times out before that listing may
leave a release in effect.

**Tests.** `TestProtectCancelsAReleaseDespiteAFailedUpload` in `test/snapshots`, which fails without the fix, and
`test/reproductions/loss/outage_keeps_release_of_unmounted_item.py`.
