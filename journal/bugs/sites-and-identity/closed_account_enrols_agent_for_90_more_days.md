# A closed account enrols an agent for 90 more days

**Found by** an independent test, with the script `closed_account_enrols_agent_for_90_more_days.py`.

**Symptom.** `agent enroll` gave a certificate that outlasted the profile of an account that the provider had closed.

**Cause.** The provider was asked only if the profile's certificate had a refresh token.

**Fix.** Without one, a bound user's new agent expires with the profile. The certificate is backdated, since a shorter one cannot be renewed.
Refusing instead would stop every enrolment at a provider without refresh tokens.

**Test.** `TestAgentOfAnUnconfirmedAccountEndsWithItsProfile`.
