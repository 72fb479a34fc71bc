# A readmitted site is unreachable after a restore of its first history

**Found by** a review of the known limits (a model).

**How it showed.** A mistaken restore lost the admission of a site, which was admitted again. After a restore of the first history, it
stayed unreachable until another `core reset`.

**Cause.** The empty core started with the site ID of its cached registry, and kept it when the restored registry had the first one.

**Fix.** An empty core restarts within its process when its site gets another ID.

**Test.** `TestReadmittedSiteReturnsToItsFirstHistory`.
