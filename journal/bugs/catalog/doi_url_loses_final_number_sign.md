# A DOI's URL loses its final number sign

**Found by** a tester (a model), with the script `doi_url_loses_final_number_sign.py`. A regression of 25ab1a5a.

**Symptom.** `--doi` with a URL that ends in the SICI check character `#` exits 0, and stores the DOI without it.

**Cause.** `url.Parse` took it for an empty fragment.

**Fix.** A final `#` is escaped before parsing.

**Cost.** A URL that was copied with an empty fragment gives a DOI that ends in `#`.

**Test.** `TestDOIURLKeepsAFinalNumberSign`.
