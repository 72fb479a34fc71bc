"""G3, P4: a file that was saved before a backup, and never released, is readable after the restore of that backup.

Trigger: while one store is down, the file is renamed and so saved again. Its first stripe is deleted once the export has
expired. Every replica and every later backup is lost. With --control, the export follows the rename.
"""
import os
import shutil
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(settings='round_trip_ms = 4\nretention_period = "1s"') as federation:
        def get_stripe_counts() -> Any:
            return federation.run_json("status", site="site01", role="admin")["stripes"]

        content = os.urandom(2_000_000)
        root = federation.write_files("survey", {"draft": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        (stripe,) = federation.list_rows("stripe", "list", site="site01", role="admin")
        store = max(fragment["site"] for fragment in stripe["fragments"]) + "-store"
        federation.inject_fault("kill", store)
        if not wait_until(lambda: get_stripe_counts()["degraded"], 60):
            raise RuntimeError("the stripe is not degraded after 60 s")
        (root / "draft").rename(root / "final")
        federation.run_command("protect", "survey:", site="site01")
        federation.inject_fault("start", store)
        if not wait_until(lambda: not list(federation.sim_directory.glob(f"sites/*/*/fragments/*/{stripe['id']}")), 60):
            raise RuntimeError("the first stripe has fragments after 60 s")
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")
        shutil.rmtree(root)
        restore_backup(federation, backup_path, "--source-only", deletes_replicas=True)
        result = federation.run_command("cat", "survey:draft", "--snapshot", 1, "--timeout", "20s", site="site01", check=False)
        check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
