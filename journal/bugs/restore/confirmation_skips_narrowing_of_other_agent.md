# A confirmation repeats no narrowing for a transferred collection, or through an agent of 6960906

**Found by** an independent test (a model).

**Trigger.** A restore loses a narrowing. The collection was transferred afterwards, or its agent is of 6960906.

**Cause.** The client asked only the owner's own agent, and took `Unimplemented` for success. Repair and a new agent could
then leave the region.

**Fix.** The former agent serves the new owner. The core accepts its repetitions only while the collection is suspended. With
an agent of 6960906 the collection stays suspended if a narrower region exists.

**Tests.** `TestNewOwnerConfirmsWithTheRecordOfTheFormerAgent`, `TestSuspensionBindsAgentsAndClientsOfVersion3`.
