# A refused proxy password is sent again many times a second

**Found by** an independent test of networks (a model).

**How it showed.** After status 407, one agent made 453 failed logins in 30 s, which can lock its user's account.

**Cause.** Each connection retried by itself, at least once a second.

**Fix.** The connections through one proxy setting share a backoff after a 407: one login after a second, and then at
growing intervals of at most five minutes. Any other answer ends it.

**Cost.** After a proxy has wrongly refused a password, new connections resume up to twice as long later, and at most five
minutes.

**Test.** `TestRefusedProxyPasswordIsNotRepeatedByEveryConnection`: 100 dials made 100 logins without the fix.
