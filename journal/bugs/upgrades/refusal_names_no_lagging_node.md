# The refusals of jobs, archives and quotas name no lagging node

**Found by** the check of the promises.

**Symptom.** Before version 4 is active, these commands exit 4 and refer to `status`, which only administrators can run.

**Cause.** The client refuses by itself, so that it does not retry until its timeout, and only the cores knew the nodes.

**Fix.** Before it refuses, the client asks a core for those nodes. With a core of an earlier release, it still refers to `status`.

**Test.** `TestRefusalsBeforeVersion4NameTheLaggingNode`.
