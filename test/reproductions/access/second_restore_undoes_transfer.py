"""P83, B27, runbook step 4: a restore takes the last 1,024 transfers and unpublications from any core or gateway.

A project is created between two backups, and transferred after the second. Every replica is lost.
Trigger: the older backup is restored first, and then the newer one. With --control, only the newer one is restored.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        older_path = export_backup(federation, "older")
        for name in ("survey", "retracted"):
            federation.run_command("publish", federation.write_files(name, {"a": b"secret"}), "--name", name, site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site03")
        federation.run_command("grant", "study", "researcher@site01", "--role", "manager", site="site03")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        newer_path = export_backup(federation, "newer")
        federation.run_command("transfer", "study", "researcher@site01", site="site03")
        federation.run_command("transfer", "survey", "researcher@site02", site="site01")
        federation.run_command("unpublish", "retracted", site="site01")

        def list_readable() -> list[str]:
            reads = {"study:survey/a": "site03", "survey:a": "site01", "retracted:a": "site01"}
            return [
                target for target, site in reads.items()
                if federation.run_command("cat", target, "--timeout", "15s", site=site, check=False).stdout == b"secret"]

        assert not list_readable()
        if not IS_CONTROL:
            restore_backup(federation, older_path, deletes_replicas=True)
        restore_backup(federation, newer_path, deletes_replicas=IS_CONTROL)
        readable = list_readable()
        check_promise(not readable, f"the former owners read {readable}")


run_reproduction(run_scenario)
