"""P143, P146: `disk remove` exits 0 once the fragments have moved. The runbook "Upgrade" offers it for a store that is gone.

Trigger: the store is dead, and its groups were rebuilt after the grace period. With --control, it is also declared lost.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(settings='round_trip_ms = 4\nrepair_grace_period = "20s"') as federation:
        federation.run_command("publish", federation.write_files("data", {"a": os.urandom(2_000_000)}), "--name", "data", site="site01")
        federation.run_command("protect", "data:", site="site01")
        disk = next(row for row in federation.list_rows("disk", "list", "--all", site="site01", role="admin") if row["used_bytes"])
        site = disk["site"]
        federation.inject_fault("kill", f"{site}-store")
        if not wait_until(lambda: not any(row["used_bytes"] for row in federation.list_rows("disk", "list", site=site, role="admin")), 90):
            raise RuntimeError("the store's groups are not rebuilt after 90 s")
        if IS_CONTROL:
            federation.run_command("node", "declare-lost", "store", site=site, role="admin")
        else:
            result = federation.run_command("disk", "remove", disk["id"], "--timeout", "3s", site=site, role="admin", check=False)
            check_promise(b"declare-lost" in result.stderr, f"disk remove without --erased printed {result.stderr!r}")
            result = federation.run_command("disk", "add", disk["path"], site=site, role="admin", check=False)
            check_promise(result.returncode != 0, "disk add of a disk that is being removed exited with code 0")
        result = federation.run_command("disk", "remove", disk["id"], "--erased", "--timeout", "30s", site=site, role="admin", check=False)
        check_promise(result.returncode == 0, f"disk remove exited with code {result.returncode}: {result.stderr[-200:]!r}")


run_reproduction(run_scenario)
