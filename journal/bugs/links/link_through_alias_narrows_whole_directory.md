# A link to one file confirms a region for a whole directory, for good

**Found by** an independent test of restores and regions (a model).

**Trigger.** plain use. `current -> v2`, `n/codebook -> ../current/codebook`; `protect survey:n --region north`.

**Expected.** n/, `current` and v2/codebook get region north, as with cbb6760.

**Got.** exit 0 without a message, and all of v2/ has a confirmed rule. `protect survey:v2/e --region east` exits 6:
'path "v2" is restricted to region "north"'. Unrelated files of v2/ are saved in north.

**Runs.** 3 of 3; 1 of 1 controls and 2 of 2 runs of cbb6760 passed.

**Cause.** Every link of a chain got a rule, and was then treated as a restricted link of its own. With `--region`, so
was every link that the scan of the targets met.

**Fix.** A link that the chain uses as a directory of a longer path gets no rule. The requested region applies only to
links within the requested path or a bound target.

**Cost.** The text of a traversed link, which is a file name, may be stored outside the region.

**Sibling.** [The rules that cbb6760 gave to traversed links](upgrade_stops_saving_directory_behind_alias.md).

**Tests.** `TestRegions//a_traversed_link_passes_on_no_region`,
`test/reproductions/placement/link_through_alias_narrows_whole_directory.py`.
