# In a partition, a user sees every site as up

**Found by** an independent test of the console (a model).

**How it showed.** The administrator's page had a notice of staleness, and the user's none.

**Cause.** The page showed the cached directory, and only administrators may ask for the status.

**Fix.** The page reads the user's record linearizably anyway, and now shows a notice if that fails.

**Test.** `TestConsoleAgreesWithStatusInBrowser/partition`, in Chromium.
