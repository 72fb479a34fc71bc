# `wget -r` replaces a guest's `index.html` with a listing

**Found by** an independent test: `wget_replaces_index_html_with_listing`. wget exited 0, and the saved listing also had the guest's secret.

**Cause.** Pages linked a directory as `files/PATH/`, which wget saves as `PATH/index.html`. All links were absolute.

**Fix.** Pages link `directory?path=PATH`, which wget saves beside the collections, and no collection's name has a `?`. Links are relative.
The guide adds a slash to the URL, because wget otherwise names the first page after the secret. A redirect would not change that name, and would break `curl "$URL"`.

**Test.** `TestGuestReadsOneTagAndLearnsNoOtherName`.
