"""P66: an excluded file leaves the index, so no later addition shares it.

Trigger: the backup precedes `publish --exclude`. One collection's agent is down after the restore, and the other
collection has been transferred. With --control, the backup follows the exclusions.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        roots = {
            name: federation.write_files(name, {"public": b"public", "raw/secret": b"secret"}) for name in ("kept", "given")}
        for name, root in roots.items():
            federation.run_command("publish", root, "--name", name, site="site01")
            federation.run_command("protect", f"{name}:", site="site01")
        backup_path = export_backup(federation, "before")
        for name, root in roots.items():
            federation.run_command("publish", root, "--name", name, "--exclude", "raw", site="site01")
        federation.run_command("transfer", "given", "researcher@site03", site="site01")
        backup_after_path = export_backup(federation, "after")
        federation.inject_fault("kill", "site01-agent")
        restore_backup(federation, backup_after_path if IS_CONTROL else backup_path)
        shared_names = []
        for name, owner in (("kept", "site01"), ("given", "site03")):
            project, flags = f"study-{name}", ["--no-scan"] if name == "kept" else []
            federation.run_command("project", "create", project, site=owner)
            federation.run_command("project", "add", project, f"{name}:", *flags, site=owner)
            federation.run_command("grant", project, "researcher@site04", site=owner)
            federation.run_command("cat", f"{project}:{name}/public", site="site04")
            if federation.run_command("cat", f"{project}:{name}/raw/secret", site="site04", check=False).stdout == b"secret":
                shared_names.append(name)
        check_promise(not shared_names, f"a member reads the excluded file of {shared_names}")

        federation.inject_fault("start", "site01-agent")
        federation.run_command("publish", roots["kept"], "--name", "kept", "--remove-exclude", "raw", site="site01")
        check_promise(federation.run_command("stat", "kept:raw/secret", site="site01", check=False).returncode == 0,
                      "the file is not indexed after --remove-exclude")


run_reproduction(run_scenario)
