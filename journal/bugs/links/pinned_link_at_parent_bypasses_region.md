# `protect PROJECT:` ignores the pinned text of a link above a narrowed path

**Found by** an independent test of the clients (a model).

**How it showed.** `data/patients` was narrowed, and `data` became a link to `run1`, which a project pinned. After the link had been
redirected, the project's protect saved `run1/patients/new` in the wide region.

**Cause.** The links above a rule were followed only with their present texts.

**Fix.** A project's protect follows them a second time, with their pinned texts.

**Tests.** `TestRegions//a_rule_follows_a_pinned_link_at_its_parent`,
`test/reproductions/placement/pinned_link_at_parent_bypasses_region.py`.
