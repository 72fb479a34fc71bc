"""Expected: a saved copy survives the loss of any two sites, also while sites join and leave. After one site is lost, an archived
file keeps a margin of one site indefinitely, although the remaining sites accept new writes with full margin. Neither repair,
`compact`, `protect` nor `archive` restores it.

Kind: loss

Trigger: the two spare sites of a stripe lower their pledges, which `site set` accepts without a warning, and a site with one of its groups
is then lost. With --control the pledges stay.

Cause: docs/design/durability.md, Repair: repair never re-encodes, and compaction does not select a stripe for having no target. Fix to try:
let the agent's compaction rewrite such a stripe with the layout that a new write would get.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation() as federation:
        def get_status() -> dict:
            return federation.run_json("status", site="site01", role="admin")

        def has_full_margin() -> bool:
            stripes = get_status()["stripes"]
            return stripes["total"] == stripes["by_margin"][2]

        root = federation.write_files("lab", {"README.md": b"lab\n", "runs/2025.raw": os.urandom(8 << 20)})
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("archive", "lab:", site="site01")
        (root / "runs/2025.raw").unlink()
        holders = sorted(site["name"] for site in get_status()["sites"] if site["used_bytes"] > 1 << 20)
        if len(holders) != 5:
            raise RuntimeError(f"the stripe is on {holders}, expected five sites")
        if not IS_CONTROL:
            for site in federation.sites.keys() - holders:
                federation.run_command("site", "set", site, "--pledge", "1MiB", site=site, role="admin")
        federation.inject_fault("destroy", holders[-1])
        if not wait_until(lambda: federation.run_command("site", "declare-lost", holders[-1], site="site01", role="admin", check=False).returncode == 0, 60):
            raise RuntimeError(f"{holders[-1]} could not be declared lost")
        if wait_until(has_full_margin, 60, 2):
            return

        other_root = federation.write_files("other", {"new.raw": os.urandom(8 << 20)})
        federation.run_command("publish", other_root, "--name", "other", site=holders[0])
        federation.run_command("protect", "other:", site=holders[0])
        exit_codes = {
            command: federation.run_command(command, target, "--timeout", "20s", site="site01", check=False).returncode
            for command, target in (("compact", "lab"), ("protect", "lab:"), ("archive", "lab:"))
        }
        check_promise(
            wait_until(has_full_margin, 30, 2),
            f"stripes by margin are {get_status()['stripes']['by_margin']} after a successful new write and the exit codes {exit_codes}",
        )


run_reproduction(run_scenario)
