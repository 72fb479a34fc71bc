"""P69: a profile reads its own writes at any replica.

One link is cut, between the owner's site and the leader of the collection's index shard. The owner edits a file, and
`protect` indexes and saves it. With --control `publish` indexes it first.
"""
import json
import time
from typing import Any

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation

NEW_CONTENT = b"second version"
FIRST_SHARD_INDEX = 2


def list_groups(federation: Federation, site: str) -> list[Any]:
    return list(federation.run_json("core", "status", site=site, role="admin")["groups"])


def publish_at_suitable_site(federation: Federation) -> tuple[str, str]:
    """Return an owner's site and its shard's leader, which leads neither access nor durability."""
    for site in federation.sites:
        before = list_groups(federation, site)
        federation.run_command("publish", federation.write_files(site, {"table": b"first"}), "--name", site, site=site)
        time.sleep(0.5)
        after = list_groups(federation, site)
        shard_index = max(range(FIRST_SHARD_INDEX, len(after)), key=lambda i: int(after[i]["applied_index"] - before[i]["applied_index"]))
        leader = after[shard_index]["leader"]
        if leader not in (site, after[0]["leader"], after[1]["leader"]):
            return site, leader
    raise RuntimeError("every shard is led by its owner's site, or by the leader of access or durability")


def run_scenario() -> None:
    with start_federation() as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        site, leader = publish_at_suitable_site(federation)
        federation.run_command("protect", f"{site}:", site=site)
        federation.inject_fault("partition", site, "--from", leader)
        root = federation.write_files(site, {"table": NEW_CONTENT, "added": b"added"})
        if IS_CONTROL:
            federation.run_command("publish", root, "--name", site, site=site)
        federation.run_command("protect", f"{site}:", site=site)

        listing = federation.run_command("ls", f"{site}:", "--json", site=site, check=False)

        entries = [(row["path"], row["size"], row["state"]) for row in map(json.loads, listing.stdout.splitlines())]
        expected = [("added", 5, "current"), ("table", len(NEW_CONTENT), "current")]
        check_promise(
            listing.returncode != 0 or entries == expected,
            f"after protect exited with code 0, ls with the same profile listed {entries}, expected {expected}",
        )


run_reproduction(run_scenario)
