# Nobody can list the names of an expelled site's users

**Found by** a tester (a model).

**Symptom.** `transfer` needs the name of a collection, but `ls --owner` was refused to every administrator once the owner's site was expelled or destroyed.

**Cause.** Only the administrators of the owner's site were permitted, and their certificates are refused.

**Fix.** `sharing.CanListOwnedNames` also permits those of the sites that may approve the transfer, while the owner's site is lost or expelled.

**Cost.** One administrator of another site learns those names without a second site's approval. Each site's core already stores them.

**Test.** `TestOtherAdministratorsListTheNamesOfAnExpelledSite`.
