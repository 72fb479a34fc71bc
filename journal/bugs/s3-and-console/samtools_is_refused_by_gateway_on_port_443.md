# samtools is refused by a gateway on port 443

**Found by** an independent test (a model): `samtools_is_refused_by_gateway_on_port_443`. The guide's recipe failed with "Permission denied".

**Cause.** The endpoint ended in `:443`. htslib signs the host as it is configured, and libcurl omits the default port from the `Host` header.

**Fix.** The gateway's endpoint omits that port. The console's redirect URI keeps it, because identity providers compare that with the registered text.

**Test.** `TestWebAddressesAreThoseThatTheUserReaches`.
