"""Expected: a collection's manager protects it, and `protect --dry-run` scans and lists the files without a copy.

Kind: other

Trigger: A manager runs `protect COLLECTION: --dry-run`. It exits 3 with "agent ... does not act for user", although the same command
without `--dry-run` succeeds. The control runs the dry run as the owner.

Cause: The dry run scans through `InspectPath` (internal/server/agent/inspection.go), which calls `requireOwner` and not
`authorizeProtector` (inferred). Fix: accept a manager there, without the names of excluded paths.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, MANAGER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"table.csv": b"1,2\n"}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("grant", "survey", federation.sites[MANAGER_SITE]["user"], "--role", "manager", site=OWNER_SITE)

        site = OWNER_SITE if IS_CONTROL else MANAGER_SITE
        result = federation.run_command("protect", "survey:", "--dry-run", site=site, check=False)
        federation.run_command("protect", "survey:", site=site)
        check_promise(b"table.csv" in result.stdout, f"the protect succeeded, and its dry run exited {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
