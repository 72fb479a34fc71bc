# Another `protect --region` ends a narrowing that was repeated after a restore

**Found by** an independent test (a model).

**Trigger.** `protect --region` for the same path is refused, or names a wider region.

**Cause.** A repetition was only the rule's pending region, which each request replaces or cancels. The wider request
succeeded, and saved the files outside the region.

**Fix.** `RegionRule.repeated_region` binds until a narrowing inside it is confirmed. Setting the confirmed region instead
was rejected, because that one states that no wider stripe has the data.

**Tests.** `TestWiderProtectDoesNotReplaceARepeatedNarrowing`, `TestNoOtherRequestEndsARepeatedNarrowing`.
