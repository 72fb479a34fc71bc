# A stale form for a tag never answers

**Found by** an independent test.

**How it showed.** The gateway repeated the call until the browser left. Other stale forms answered after 30 s.

**Cause.** A stale call fails as unavailable, and a form never gets a later read index.

**Fix.** The first stale call cancels a prepared command, as it does the attempt of a job.

**Tests.** `TestStaleTagFormAnswersAtOnce`, and the script `stale_tag_form_never_answers.py`.
