"""Expected: `protect --dry-run` reports what the same command would save.

Kind: wrong

Trigger: with `--region nowhere`, or for a project with another owner's unsaved file, the dry run exits 0 and counts files as "Would
save", but the command itself exits 6 or 3 and does not save them. With --control, the region exists and the project has only own files.

Cause: newProtectCommand in internal/cli/researcher/protect.go passes no option to the dry run, and PlanProtect in client/inspect.go
counts every file without a copy, of any owner. Check the region, and report other owners' files as failures.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("project", "create", "study", site=SITE)
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site=SITE)
        for name, site in (("survey", SITE), ("partner", SITE if IS_CONTROL else "site02")):
            federation.run_command("publish", federation.write_files(name, {"data": name.encode()}), "--name", name, site=site)
            federation.run_command("project", "add", "study", f"{name}:", site=site)
        differences = []
        for arguments in (("survey:", "--region", "valley" if IS_CONTROL else "nowhere"), ("study:",)):
            dry_run = federation.run_command("protect", *arguments, "--dry-run", site=SITE, check=False)
            result = federation.run_command("protect", *arguments, site=SITE, check=False)
            if dry_run.returncode == 0 and result.returncode != 0:
                differences.append((arguments, dry_run.stdout + dry_run.stderr, result.returncode))
        check_promise(not differences, f"the dry run exits 0, but the command fails: {differences}")


run_reproduction(run_scenario)
