# A site does not rejoin if every site that it knows has replaced its authority

**Found by** an independent test of the fixes (a model).

**How it showed.** One of five sites stopped, and the other four ran `site replace-authority` in turn. The first started with intact
disks and stayed unreachable, and its user's `cat` exited with code 4.

**Cause.** The fix of [the turnover](site_never_rejoins_after_turnover.md) identified a site by its name. The list that a new authority
signed replaced the only one that the absent site could verify, and a restart dropped that one too. No directory was offered while a
site that was admitted earlier was present.

**Fix.** An endorsement carries its signer's authority, and cores keep the last of each authority. A core that has one of a replaced
authority offers its directory to every absent site. The receiver's checks are unchanged.

**Cost.** One stored list for each replaced authority. From then on, one connection attempt from each core every 2 s to each absent site.

**Limit.** Lists are collected only once an absence has been noticed, so an authority that was replaced before that has left none.

**Tests.** `TestAbsentSiteGetsTheRegistryAfterEveryAuthorityIsReplaced`,
`test/reproductions/hang/site_never_rejoins_after_authority_replacements.py`. The script also held, in one run, with two replacements at each site.
