# `ResolveLinkChain` reveals the target of a withdrawn link

**How it showed.** After `project remove`, a reader of a tag still got the link's target path, which had never been shared.

**Cause.** The call checked the link with `Stat`, which also answers for withdrawn items. It then followed the chain in a resolution that hid no withheld link.

**Fix.** It refuses a withdrawn or withheld link, and follows the chain in the resolution of `PrepareRead`, like every other read.

**Test.** `TestWithdrawnLinkIsNotResolved`.
