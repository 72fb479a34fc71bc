# `site replace-authority` installs a key that the stolen disks already hold

**Found by** an independent test of the list of promises (a model).

**How it showed.** After a request that nobody approved, a copy of the gateway's disks yielded the authority that the
next replacement installed.

**Cause.** The command reused any stored candidate.

**Fix.** Each run generates a new authority. Earlier candidates stay until `--install` has found the approved one, so
that a repeated command does not discard an approved key. Refusing a second run was rejected, because every command must
be repeatable.

**Test.** `TestSecretsOfOneSite` requires two different requests, and installs the first.
