# `login` ignores its timeout while the token endpoint fails

**Found by** an independent test (a model), with the script `login_ignores_timeout_while_token_endpoint_fails.py`. It was a regression of [3ad27d15](provider_outage_fails_login_with_permanent_code.md).

**Symptom.** While the provider issued codes but answered each poll with 503, `login --timeout 5s` never ended, and printed 15 codes in 40 s.

**Cause.** The gateway abandoned a code at the first failed poll. The client retried, and took each new prompt for progress.

**Fix.** The gateway keeps polling with the same code, and tells the client when the provider fails and when it answers again. The client's timeout runs in between, and ends with exit code 4 and the provider's error.

**Cost.** `SignInProgress` has one more step. A client of 359f116d ignores it, and waits until the code expires or the provider is back, where it exited 1.

**Test.** `TestOutageOfTheTokenEndpointEndsLoginAtItsTimeout`, `TestDeviceCodeOutlastsAnOutageOfTheTokenEndpoint`.
