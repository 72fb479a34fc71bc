# An expired profile never renews after its gateway has changed address

**Found by** an independent test of the list of promises (a model).

**How it showed.** Every command of an expired profile waited 30 s at its gateway's old address.

**Cause.** The renewal used only the cached directory, and the cores refused the directory to an expired certificate.

**Fix.** A renewal first asks for the directory, which a core now gives to any certificate that is invalid only by its
dates.

**Cost.** An expired certificate can read the list of sites, as a disabled user can.

**Test.** `TestExpiredProfileFindsAMovedGateway`.
