# A user with only port 443 gets an unreachable S3 and console address

**Found by** an independent test (a model): `port_443_user_gets_unreachable_s3_and_console_address`. `s3 credentials`, `s3 profile`, `console` and `guest create` printed port 7401.

**Cause.** The client reached the site's first gateway through the forwarder on port 443, which carries no browser or S3 client.

**Fix.** At a site with a gateway on port 443, these commands skip each other gateway that a dialer without credentials cannot reach, since no gateway forwards that.
Always preferring port 443 was rejected: existing profiles of `s3 profile` would have got keys of another gateway than their endpoint's.

**Cost.** One more handshake at such a site, or 3 s for each gateway behind a firewall that drops packets.

**Test.** `TestWebAddressesAreThoseThatTheUserReaches`.
