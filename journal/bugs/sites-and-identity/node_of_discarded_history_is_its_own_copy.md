# A node that ran in a discarded history waits for ever as its own second copy

**Found by** `TestLimitFounderOnItsFirstImageNeedsAWitness`, in three of four runs. I first took it for a race in the test.

**Trigger.** A founder starts from its first image while it is cut off, and its nodes take epoch 2. In the majority's
history, earlier processes of the same installations hold epoch 2. The partition heals.

**Got.** The store and the gateway were refused, recorded that, and never started again. `node select` did nothing.

**Cause.** A process that has held an epoch and is no longer the holder counted as superseded. And selecting the holder's
copy ID only cancelled an earlier selection, although the refused process had that ID.

**Fix.** Equal epochs with different instances prove two histories, so such a claimant is treated as a restart: it takes
over unless the holder answers. If the surviving history has a later epoch, nothing proves that, and the administrator
selects the copy, which now works for any ID. Tests: `TestIsFenced`, `TestOneOfTwoConcurrentClaimsTakesTheEpoch`.

**Not chosen.** Forgetting each refusal by the same installation would let two clones of a virtual machine take turns.
