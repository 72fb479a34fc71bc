# A narrowing exhausts an agent's memory for one chain of links (open)

**Found by** a tester (a model), on 359f116d.

**Symptom.** A restricted link leads twice through one link and then through 24 others, each with two saved versions. `protect --region` does not end, and the agent passes 1.5 GiB.

**Cause.** Once a link with several versions recurs, `SavedTree.listChains` stops pruning, and enumerates all 2^25 combinations.

**Fix.** None has been attempted.

**Test.** `test/knownissues/hang/narrowing_exhausts_agent_memory_for_link_chain.py`, which is expected to fail.
