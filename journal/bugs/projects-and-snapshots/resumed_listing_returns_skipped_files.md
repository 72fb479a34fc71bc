# A resumed listing returned files that it had skipped

**Symptom.** A listing whose `skip_file_count` covered every file, and more than one page of them, returned the last files if its stream
failed after the last page. A review found it before any release had the field.

**Cause.** A last page without entries lowered the count, but kept the `resume_after` of the page before it.

**Fix.** The count changes only together with `resume_after`.

**Test.** `TestPrefilterOmitsPathsAcrossPages/skip_file_count` resumes after each page.
