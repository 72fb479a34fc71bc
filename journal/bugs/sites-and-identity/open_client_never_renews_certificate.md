# An open Go client is denied permanently once its certificate expires

**Found by** an independent test of S3 and the Go client (a model).

**How it showed.** A Go client that stayed open past its certificate's expiry was denied on every new connection.

**Cause.** Only opening a profile renewed it.

**Fix.** An open profile checks every 2 s, takes a certificate that another process has saved, or renews. A read-only
one renews in its last hour, so that no call meets the expiry.

**Test.** `TestOpenProfileWorksPastItsExpiryOnlyIfItIsRenewed`.
