# A project shows the name of a withdrawn collection

**Found by** an independent test, with the script `project_shows_name_of_withdrawn_collection.py`.

**Symptom.** `project show` gave a later member the name of a collection whose items had all been removed.

**Cause.** It listed every collection that has ever had an item.

**Fix.** It omits other users' collections without an item in the project or a tag.

**Still open.** The lookup of a mirror still returns the name, though no command prints it: the mirror deletes that collection's directory by it.
A request with the mirror's own directory names would do, but any member can send the request of 359f116d instead. Without the name, a mirror
of that release would keep the withdrawn files, which is worse. So this needs the end of that release's support; nothing was built.
`TestLookupOfAMirrorOmitsAnEmptiedCollection` is an expected failure.

**Test.** `TestProjectShowsAnEmptiedCollectionOnlyToItsOwner`.
