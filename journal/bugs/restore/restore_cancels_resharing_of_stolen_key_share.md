# A restore cancels the resharing of a stolen key share

**Found by** an independent test (a model).

**How it showed.** The restore merged a site's new authority, but the stolen share stayed current for 30 days.

**Cause.** Only the lost log entry had marked the keys as exposed.

**Fix.** A restore that merges a new authority or a revoked gateway marks them too. From version 5, an adopted epoch inherits the mark.

**Test.** `TestRestoreExposesTheKeysAfterAMergedAuthority`. The script is `restore_cancels_resharing_of_stolen_key_share.py`.
