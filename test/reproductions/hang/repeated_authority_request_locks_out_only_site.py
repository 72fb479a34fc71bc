"""P90, P158: `site replace-authority --install` takes the approved authority, also in a federation of one site.

Trigger: the request is run twice, and the first is approved. With --control, it is run once.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(1) as federation:
        command = ["site", "replace-authority", "--config", str(federation.get_site_directory("site01") / "config" / "gateway.toml")]
        request_id = federation.run_json(*command)["request_id"]
        if not IS_CONTROL:
            federation.run_command(*command)
        federation.run_command("site", "approve", request_id, site="site01", role="admin")
        time.sleep(3)
        results = [federation.run_command(*command, "--install", "--timeout", "10s", site="site01", role="admin", check=False)]
        federation.inject_fault("kill", "site01")
        results.append(federation.run_command(*command, "--install", "--timeout", "10s", site="site01", role="admin", check=False))
        check_promise(
            results[-1].returncode == 0, f"--install fails with running and with stopped nodes: {[result.stderr for result in results]}")


run_reproduction(run_scenario)
