# Agents and connections outlive a closed account, and renewals lose a rotated token

**Found by** a review of the manual's limits (a model).

**How it showed.** An agent renewed its certificate for ever after its owner's account at the identity provider was
closed, and an open connection outlived its certificate. With a provider that rotates refresh tokens, a profile that
could not save its certificate, or two concurrent renewals, lost the token.

**Cause.** The only copy of the refresh token was in the user's certificate. A server checked a certificate's dates once
for each connection.

**Fix.** From version 3, the user's record holds the newest token, sealed by the site's authority. A gateway redeems it
for the user's profiles and agents, one renewal at a time, and stores the next even if the caller has given up. Copying
the token into the agent's certificate was rejected, because a rotation invalidates the other copy. The first call after
the expiry closes a profile's or an agent's connection.

**Cost.** An agent's renewal needs a core majority. After the upgrade, a bound user's agents renew only once that user
has renewed a profile or signed in.

**Test.** `TestProfilesAndAgentsShareTheSessionOfTheirAccount` and `TestOpenProfileWorksPastItsExpiryOnlyIfItIsRenewed`.
