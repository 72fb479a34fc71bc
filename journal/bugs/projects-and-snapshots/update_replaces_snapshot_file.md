# `project update` replaced files that were pinned from a snapshot

**Found by.** An independent test of sharing (a model).

**Symptom.** A file that was added with `--snapshot`, by name or as a link's target, got its current version at the next
update.

**Cause.** Only directories got a FIXED rule.

**Fix.** Every path of an addition with `--snapshot` or `--at` gets one. A deleted file that is added by name inside a
mirrored directory gets a NAMED rule, so the next update keeps it. Files that earlier releases added have no record of
their origin, and stay NAMED until they are added again.

**Cost.** Each such file is a rule, and one request stores at most 65,536. An addition from a snapshot with more link
targets is refused; adding their parent directory works.

**Test.** `TestSnapshots/fixed-files`.
