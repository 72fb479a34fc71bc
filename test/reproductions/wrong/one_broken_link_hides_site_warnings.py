"""P133, P145, G1: `status` names a failed disk and a stopped node, also if their site has no link to the leader of `durability`.

One link is cut, and a file is saved. A disk and the gateway at its end then fail. With --control, no link is cut.
"""
import json
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_RESTART_COUNT = 6
STALENESS_SECONDS = 20
SETTLING_SECONDS = 30


def run_scenario() -> None:
    with start_federation() as federation:
        for _ in range(MAX_RESTART_COUNT):
            time.sleep(10)  # The leaders are rebalanced after a start.
            leaders = [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"][:2]]
            if leaders[0] != leaders[1]:
                break
            federation.inject_fault("kill", f"{leaders[0]}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leaders[0]}-core")
        else:
            raise RuntimeError(f"{leaders[0]} leads both access and durability")
        observer, site, *_ = sorted(set(federation.sites) - set(leaders))
        disk = next(disk for disk in federation.sites[site]["disks"] if disk["holds"] == "fragments")
        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leaders[1])
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site=observer)
        federation.run_command("protect", "survey:", site=observer)
        time.sleep(STALENESS_SECONDS)
        federation.inject_fault("kill", f"{site}-gateway")
        federation.inject_fault("wipe-disk", site, disk["id"])
        time.sleep(SETTLING_SECONDS)

        print("disk list:", [row["state"] for row in federation.list_rows("disk", "list", "--site", site, site=observer, role="admin")])
        silent_sites = []
        for name in (site, observer):
            result = federation.run_command("status", "--json", site=name, role="admin", check=False)
            kinds = [row["kind"] for row in json.loads(result.stdout)["warnings"]]
            print(f"status at {name}: exit code {result.returncode}, warnings {kinds}")
            if not {"disk_failed", "node_down"} <= set(kinds):
                silent_sites.append(name)
        print(federation.run_command("status", site=site, role="admin", check=False).stdout.decode())
        check_promise(not silent_sites, f"{SETTLING_SECONDS} s after a disk and the gateway of {site} failed, status at {silent_sites} does not name both")


run_reproduction(run_scenario)
