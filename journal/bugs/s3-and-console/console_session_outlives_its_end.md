# Console sessions outlive a sign-out or a disabled user

**Found by** an independent test of the console (a model).

**How it showed.** After two sign-ins in one browser and a sign-out, the first cookie still worked. A disabled user
still saw the list of sites.

**Cause.** A sign-in replaced the cookie and kept its session. The page of the sites makes no call that a core could
refuse.

**Fix.** A sign-in ends the session that the request presents, and that page asks a core whether the user is disabled.
Without a majority it is still shown, since it has only the directory.

**Test.** `TestConsoleSessionEndsWithItsSuccessorOrItsUser`.
