# A file that was linked to a degraded blob did not survive two site losses

**Found by.** An independent test of the documented limits (a model).

**Symptom.** After one site loss, a duplicate of a saved file was reported as saved. Two further losses destroyed it.

**Cause.** A link required only a readable blob.

**Fix.** From federation version 3 on it requires full redundancy. Otherwise the file is uploaded, which replaces the
blob for all its copies. The same holds for every copy that a protect newly reports as saved: a released one, and one
that an interrupted protect left. A version that is already durable is left to repair, since its tolerance counts from
its own save.

**Cost.** While a site or disk is out, renamed and duplicated files in its stripes are uploaded again, and so is the
work of an interrupted protect.

**Test.** `TestDegradedContentIsUploadedForEachNewSave`.
