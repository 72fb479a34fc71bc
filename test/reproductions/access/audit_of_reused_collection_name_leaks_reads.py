"""`audit` shows the reads of a collection only to its owner.

Trigger: a restore without a replica has lost two collections, and a stranger takes one of the names before their agent
runs. With --control, the stranger takes another name.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def list_readers(name: str, site: str) -> set[str]:
            return {row["user"] for row in federation.list_rows("audit", name, site=site) if row["action"] == "fetch"}

        backup_path = export_backup(federation, "before")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site03", site="site01")
        for name in ("taken", "kept"):
            federation.run_command("publish", federation.write_files(name, {"patient": b"secret"}), "--name", name, site="site01")
            federation.run_command("project", "add", "study", f"{name}:", site="site01")
            federation.run_command("cat", f"{name}:patient", site="site01")
            federation.run_command("cat", f"study:{name}/patient", site="site03")
        federation.inject_fault("kill", "site01-agent")
        restore_backup(federation, backup_path, deletes_replicas=True)
        name = "unused" if IS_CONTROL else "taken"
        federation.run_command("publish", federation.write_files("other", {"a": b"a"}), "--name", name, site="site04")
        readers = list_readers(name, "site04")
        check_promise(not readers, f"the stranger sees the reads of {readers}")
        federation.inject_fault("start", "site01-agent")
        federation.run_command("publish", federation.data_directory / "kept", "--name", "kept", site="site01")
        readers = list_readers("kept", "site01")
        check_promise(readers == {"researcher@site01", "researcher@site03"}, f"the owner sees the reads of {readers}")


run_reproduction(run_scenario)
