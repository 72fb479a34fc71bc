# Violations found in identity and transport

## A granted read was refused with exit code 3

**Symptom.** Fault campaign, seed 1016: `read group 8 of stripe 2 at site "site14": store of site14 is
refused because its site is lost`, exit code 3, for a reader who held a grant.

**Cause.** The store was alive while its site was lost. The core refused the store's authorization
call as Denied, and the store passed that code on. To a reader, Denied is a verdict on the reader that
every holder shares, so it stopped instead of decoding around the group. Key holders and agents pass
errors on in the same way, and an expired certificate of the serving node had the same effect.

**Fix.** The transport refuses a node's identity as Unavailable; only a user's or administrator's
identity, or a missing role, is Denied. A node that knows its site to be lost fails its calls to the
core at once instead of trying every site, and a connection with an expired certificate is closed after
a minute, so that a renewed one is presented.

**Tests.** `TestRefusalOfLostSiteIsNotPassedToReader` (real processes), `TestRefusalOfNodeIsUnavailable`
and `TestNodeOfLostSiteFailsWithoutRetrying`. `TestRolesAndLostSites` and
`TestOnlyCoresOfSitesThatAreNotLostMaySpeak` had asserted the old code; they now assert the new one and
the message.

## A full disk made the agent panic

**Symptom.** Fault campaign, seeds 7010 and 7012, with every disk of a site full: `panic: stat cache:
MANIFEST flush failed: ... no space left on device`.

**Cause.** The stat cache replaces a database that fails, but Pebble reports no error when a write of
its manifest fails: it calls `Fatalf`, in `Open` or in a background flush, where nothing can recover.
An agent that started on a full disk also exited.

**Fix.** A file system wrapper marks the database as failed and hides those errors from Pebble. It
writes nothing more to the manifest, which therefore stays a prefix of a valid one. An agent without a
stat cache starts, answers Unavailable, and tries again at each use.

**Test.** `TestFullDiskAtAnyOperationFailsOnlyTheDatabase`.
