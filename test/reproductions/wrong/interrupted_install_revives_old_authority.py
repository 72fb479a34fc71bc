"""P90: `site replace-authority --install` exits 0 only if it has installed the approved authority.

Trigger: an earlier --install, which followed two requests, was killed while it removed them. With --control it finishes.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        site_directory = federation.get_site_directory("site02")
        command = ["site", "replace-authority", "--config", str(site_directory / "config" / "gateway.toml")]

        def approve_new_authority() -> None:
            request_id = federation.run_json(*command)["request_id"]
            for site in ("site01", "site03"):
                federation.run_command("site", "approve", request_id, site=site, role="admin")

        federation.inject_fault("kill", "site02")
        federation.run_command(*command)
        approve_new_authority()
        candidate_path = next(site_directory.rglob("next-authority"))
        size = candidate_path.stat().st_size
        with federation.start_command(*command, "--install", site="site02", role="admin") as process:
            while process.poll() is None and (IS_CONTROL or candidate_path.stat().st_size == size):
                pass
            process.kill()
        federation.run_command(*command, "--install", site="site02", role="admin", check=False)

        approve_new_authority()
        federation.run_command(*command, "--install", site="site02", role="admin")
        result = federation.run_command("site", "requests", "--timeout", "15s", site="site02", role="admin", check=False)
        check_promise(result.returncode == 0, f"--install exited 0, but its profile is refused: {result.stderr!r}")


run_reproduction(run_scenario)
