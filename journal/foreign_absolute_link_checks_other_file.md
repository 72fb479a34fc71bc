# `protect PROJECT:PATH` checked the wrong file for another owner's absolute link

**Found by** an independent test of recent fixes (a model).

**How it showed.** The root `.../survey` had an unsaved `table` and a saved `survey/table`. A manager's protect of an absolute
link to the first exited 0, and the file was lost with its original.

**Cause.** The client does not know the root, and took only the longest suffix of the text that is an item.

**Fix.** It follows every such suffix. A text that ends in the collection's name counts as its root.

**Test.** `TestAbsoluteLinkNeedsEveryItemThatItMayName`.
