"""B8, G1, P15, P21: a site returns on its own schedule, also if the other sites have replaced their authorities during its absence.

site05 stops. site01 to site04 each run `site replace-authority`, one after the other. site05 then starts with its disks intact. It must
rejoin, and its user must read the copy that was saved before. With --control, site01 keeps its authority.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site="site05")
        federation.run_command("protect", "survey:", site="site05")
        federation.inject_fault("kill", "site05")
        time.sleep(15)
        present_sites = ["site04", "site03", "site02", "site01"]
        for site in present_sites[:3 if IS_CONTROL else 4]:
            arguments = ["site", "replace-authority", "--config", federation.get_site_directory(site) / "config/gateway.toml"]
            request_id = federation.run_json(*arguments, site=site, role="admin")["request_id"]
            for approver in [other for other in present_sites if other != site][:2]:
                federation.run_command("site", "approve", request_id, site=approver, role="admin")
            federation.inject_fault("kill", site)
            federation.run_command(*arguments, "--install", site=site, role="admin")
            for role in ("core", "gateway", "store"):
                federation.inject_fault("start", f"{site}-{role}")
            time.sleep(8)
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", "site05", "--timeout", "10s", check=False)

        def get_state() -> str:
            sites = federation.list_rows("site", "list", site="site02", role="admin")
            return str(next(site["state"] for site in sites if site["name"] == "site05"))

        wait_until(lambda: get_state() == "up", 45, 3)
        read = federation.run_command("cat", "survey:a", "--source", "durable", "--timeout", "20s", site="site05", check=False)
        check_promise(
            get_state() == "up" and read.stdout == b"content",
            f"site05 is {get_state()}, and cat exited with code {read.returncode}: {read.stderr[-300:]!r}; its core logs {federation.read_log('site05-core')[-400:]!r}")


run_reproduction(run_scenario)
