# A removal of deep paths exhausts the memory of cores

**Found by** an independent test (a model).

**Symptom.** After `project remove` of 200 paths with 4,092 components, each core that read the project took 17 MB for each path.

**Cause.** `pathSet` stored a copy of every ancestor. Caches weighed a path of 8 KiB like a short one.

**Fix.** The set stores each path once, and finds descendants in a B-tree. Three other sets of ancestors use substrings of one
copy. Cache weights count path bytes.

**Cost and limits.** None measured. Substrings alone would still have left 4,092 map entries for each path.

**Tests.** `TestRemovalOfDeepPathsTakesMemoryLinearInTheirSize`, `removal_of_deep_paths_exhausts_core_memory.py`.
