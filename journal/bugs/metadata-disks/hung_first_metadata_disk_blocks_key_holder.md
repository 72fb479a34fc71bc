# A hung first metadata disk blocks a node's state files

**Found by** an independent test of the documented limits (a model).

**Symptom.** With the first metadata disk hung at two of five sites, their gateways proved no key share, and `protect`
exited with code 4.

**Cause.** Before each state operation, `findFederationID` read the first state directory as a store of its own.
`diskguard` had no alternative, and never abandoned the call.

**Fix.** The read has the node's other directories as alternatives.

**Tests.** `TestFederationIsFoundWhileTheFirstStateDirectoryHangs`,
`test/reproductions/hang/hung_first_metadata_disk_blocks_key_holder.py`.
