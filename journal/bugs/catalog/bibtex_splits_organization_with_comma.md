# BibTeX splits an organization with a comma

**Found by** an independent test (a model): `bibtex_splits_organization_with_comma`. `Valley University, Department of Biology` became a family name and given names.

**Cause.** Every name with one comma was taken for a person.

**Fix.** A name with a word such as `University` or `Inc` stays whole, which also corrects stored descriptions. No list is complete, so braces mark any other organization, as in BibTeX; pages show those braces.
A separate field was rejected, since it changes the stored format.

**Test.** `TestBibTeXKeepsNamesWhole`.
