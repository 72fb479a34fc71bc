# A restarted `unprotect` names a failure twice

**Found by** a review of the client (a model).

**How it showed.** In a test of the client, a core began its release again, and the held file was printed twice.

**Cause.** Each attempt reset the count of failures, but reported them again.

**Fix.** `unprotect` reports each path and reason once, as `protect` does. So do `publish`, `project tag` and
`project freeze`, which repeat their calls too.

**Test.** `TestRestartedUnprotectNamesAFailureOnce`.
