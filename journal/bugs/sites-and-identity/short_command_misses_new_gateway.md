# A short command did not learn of a new gateway

**Found by.** `TestUsersAndAgentsNeedOnlyPort443`, in 1 of 120 runs on overloaded cores.

**Symptom.** A user ran `ls` after a gateway on port 443 had been added. Behind a firewall, the next command still knew only the
old gateway, and timed out. The manual says that a profile learns of a gateway when it next reaches a core.

**Cause.** A profile refreshes its registry in the background, and `Close` canceled that call. The command's own reply could
overtake it. An earlier guess, that the test's directory was removed too early, had fixed another fault of that test.

**Fix.** If any node has answered, `Close` waits for the first refresh. The same holds for moved cores and new sites.

**Cost.** A command ends up to 250 ms later if a node answers it and no core serves the registry.

**Test.** `TestShortCommandCachesTheRegistry`, `TestCloseDoesNotWaitIfNoNodeHasAnswered`.
