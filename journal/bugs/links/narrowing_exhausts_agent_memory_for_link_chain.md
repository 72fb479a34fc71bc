# A narrowing exhausts an agent's memory for one chain of links

**Found by** a tester (a model), on 359f116d.

**Symptom.** A restricted link leads twice through one link and then through 24 others, each with two saved versions. `protect --region` does not end, and the agent passes 1.5 GiB.

**Cause.** Once a link with several versions recurs, `SavedTree.listChains` stops pruning, and enumerates all 2^25 combinations.

**Fix.** The search always prunes. What follows a state depends only on the versions of the links that recur, and near the limit of 40 on the hop count, so those join the key of the visited set.
The search restarts when it finds another such link. It stays exponential in the number of recurring links alone, so it fails, and names them, beyond 65,536 chains and 80 for each version.

**Cost.** A chain that passes twice through each of about 16 links with two saved versions cannot be narrowed before a prune.

**Tests.** `TestChainThatMeetsAVersionedLinkTwiceIsNotSearchedExponentially`, `TestChainAtTheHopLimitIsNotSearchedExponentially`, `TestChainSearchFailsByNameBeyondItsLimit`, and
`TestChainSearchFindsTheEndsOfEveryCombinationOfVersions`, which compares 1,000 random trees with an exhaustive search.
