# A deep path exhausts an agent's descriptors

**Found by** a tester (a model), on 359f116d.

**Symptom.** `publish` of 8,192 files below 1,000 nested directories exits 1 with "too many open files". An equally long path of 20 components works.

**Cause.** For a path of 4,096 bytes or more, `openByComponent` keeps every ancestor open until it returns, and each worker of the scan does so.

**Fix.** A long path is opened with `openat2` in parts below 4,096 bytes, and each parent is closed once its child is open. Without `openat2` the parts are components.

**Cost.** None. A path of 8,192 bytes takes three opens instead of one for each component.

**Tests.** `TestDeepPathHoldsNoDescriptorForEachAncestor`.
