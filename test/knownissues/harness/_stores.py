"""Helpers for the reproductions on fragments and placement."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

from harness import Federation, wait_until

MIB = 1 << 20


def enter_mount_namespace() -> None:
    """Execute the script again in a private mount namespace. Needs root."""
    if os.environ.get("FEDSTORE_IN_MOUNT_NAMESPACE") is None:
        environment = dict(os.environ, FEDSTORE_IN_MOUNT_NAMESPACE="1")
        os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv], environment)


def mount_tmpfs(path: Path, size_bytes: int) -> None:
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes},mode=0700", "tmpfs", path], check=True)


def unmount_all(root: Path) -> None:
    paths = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    for path in sorted((path for path in paths if path.startswith(f"{root}/")), reverse=True):
        subprocess.run(["umount", "--lazy", path], check=False)


def resize_disks(federation: Federation, size_bytes_by_site: dict[str, int]) -> None:
    """Stop the federation, move each fragment disk of the given sites to its own tmpfs, and start it again."""
    federation.run_command("sim", "down", "--dir", federation.sim_directory)
    for site, size_bytes in size_bytes_by_site.items():
        for path in sorted(federation.get_site_directory(site).glob("disk??")):
            copy_path = path.with_name(path.name + ".copy")
            path.rename(copy_path)
            mount_tmpfs(path, size_bytes)
            subprocess.run(["cp", "-a", f"{copy_path}/.", path], check=True)
            shutil.rmtree(copy_path)
    federation.run_command("sim", "up", "--dir", federation.sim_directory)


def get_status(federation: Federation, site: str) -> dict[str, Any]:
    return federation.run_json("status", site=site, role="admin")


def list_stripes(federation: Federation, site: str) -> list[dict[str, Any]]:
    return [row for row in federation.list_rows("stripe", "list", site=site, role="admin") if row["state"] == "committed"]


def list_disks(federation: Federation, site: str) -> list[dict[str, Any]]:
    return federation.list_rows("disk", "list", site=site, role="admin")


def get_group_sites(stripe: dict[str, Any]) -> dict[int, str]:
    return {fragment["group"]: fragment["site"] for fragment in stripe["fragments"]}


def get_fragment_path(disk_path: str | Path, stripe_id: int | str) -> Path:
    return Path(disk_path, "fragments", f"{int(stripe_id) >> 20:x}", str(stripe_id))


def read_position(path: Path) -> tuple[int, int] | None:
    """Return the group index and fragment index in the header of a complete fragment file."""
    try:
        with path.open("rb") as file:
            header = file.read(72)
    except OSError:
        return None
    if len(header) < 72 or header[:8] != b"FEDSFRAG" or header[40:72] == bytes(32):
        return None
    return header[14], header[15]


def wait_for_site_state(federation: Federation, observer: str, site: str, states: tuple[str, ...], timeout_seconds: float = 90) -> None:
    def has_state() -> bool:
        return any(row["name"] == site and row["state"] in states for row in get_status(federation, observer)["sites"])

    assert wait_until(has_state, timeout_seconds), f"{site} did not reach one of the states {states}"


def declare_sites_lost(federation: Federation, observer: str, sites: list[str]) -> None:
    for site in sites:
        def is_declared() -> bool:
            return federation.run_command("site", "declare-lost", site, site=observer, role="admin", check=False).returncode == 0

        assert wait_until(is_declared, 90, 1), f"site declare-lost {site} kept failing"


def wait_for_full_margin(federation: Federation, observer: str, timeout_seconds: float) -> bool:
    def has_full_margin() -> bool:
        counts = get_status(federation, observer)["stripes"]
        return counts["by_margin"][2] == counts["total"] and counts["degraded"] == 0

    return wait_until(has_full_margin, timeout_seconds, 1)


def describe_status(federation: Federation, observer: str) -> str:
    status = get_status(federation, observer)
    warnings = [f"{warning['kind']}: {warning['message']}" for warning in status["warnings"]]
    return f"stripes {json.dumps(status['stripes'])}, warnings {warnings}"


def start_extra_store(federation: Federation, site: str, name: str, port: int, disk_paths: list[Path]) -> subprocess.Popen[bytes]:
    """Create the store `name` at site if it does not exist, and start it. The caller ends the process."""
    directory = federation.get_site_directory(site) / name
    config_path = directory / "store.toml"
    if not config_path.exists():
        directory.mkdir(exist_ok=True)
        arguments = [argument for path in disk_paths for argument in ("--disk", path)]
        federation.run_command(
            "site", "add-node", "store", "--name", name, "--host", federation.sites[site]["host"], "--port", port, "--config", config_path,
            "--metadata-disk", directory / "metadata1", "--metadata-disk", directory / "metadata2", "--allow-shared-device", *arguments,
            site=site, role="admin")
    with (federation.sim_directory / "logs" / f"{site}-{name}.log").open("ab") as log:
        return subprocess.Popen([federation.binary, "serve", "store", "--config", config_path], stdout=log, stderr=log)
