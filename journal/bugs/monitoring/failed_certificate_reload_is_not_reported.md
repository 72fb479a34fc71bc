# A failed reload of the web certificate is not reported

**Found by** an independent test (a model): `failed_certificate_reload_is_not_reported`. The gateway served the expired certificate, and its log, `status` and `/healthz` said nothing.

**Cause.** The error of the reload was discarded, and only a handshake caused one. A store's invalid or absent configuration file likewise raised no warning.

**Fix.** The gateway logs the error, and raises `web_certificate_ignored` and `web_certificate_expiry`. `/healthz` fails once the served certificate has expired. A store raises `configuration_ignored`.

**Test.** `TestFailedReloadAndExpiryAreReported`, `TestStatusReportsAnIgnoredStoreConfiguration`.
