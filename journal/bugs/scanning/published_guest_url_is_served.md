# An agent serves a guest's URL

**Found by** an independent test, with the script `published_guest_url_is_served.py`.

**Symptom.** A reader of a collection found the URL there, and read a tag of another project.

**Cause.** Guests were added without a pattern.

**Fix.** Patterns for the URL and, from reading, for the console's session cookie.

**Test.** `TestPublish/credentials`, which saves the output of each command that issues a credential.
