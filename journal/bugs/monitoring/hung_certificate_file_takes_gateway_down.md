# A hung certificate file makes a gateway appear down

**Found by** an independent test (a model): `hung_certificate_file_takes_gateway_down`. In 359f116d only web handshakes blocked.

**How it showed.** With `web_certificate_file` on a hung mount, the node report, `/healthz` and `/metrics` blocked, and `status` named no file.

**Cause.** Each of them could reload the certificate, which read the files under a mutex.

**Fix.** One goroutine at a time reloads without the mutex. The gateway serves its earlier certificate meanwhile, and raises `web_certificate_ignored` after 10 s.

**Test.** `TestHungCertificateFileBlocksNoCallerAndIsReported`.

**Cost.** The call that starts a reload waits for up to 100 ms. A hung read keeps one thread.
