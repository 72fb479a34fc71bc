"""Helpers for the reproductions on full disks and runbooks. The functions that mount need root."""

from __future__ import annotations

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from harness import Federation, wait_until

MIB = 1 << 20


def require(condition: object, message: str) -> None:
    """Fail the setup unless condition is true."""
    if not condition:
        raise RuntimeError(message)


def enter_mount_namespace() -> None:
    """Execute the script again in a private mount namespace."""
    if os.environ.get("FEDSTORE_IN_MOUNT_NAMESPACE") is None:
        environment = dict(os.environ, FEDSTORE_IN_MOUNT_NAMESPACE="1")
        os.execvpe("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv], environment)


@contextlib.contextmanager
def move_to_tmpfs(federation: Federation, paths: Iterable[Path], size_bytes: int) -> Iterator[None]:
    """Restart the federation with each of paths on its own tmpfs of size_bytes."""
    federation.run_command("sim", "down", "--dir", federation.sim_directory)
    with contextlib.ExitStack() as stack:
        for path in paths:
            copy_path = path.rename(path.with_name(path.name + ".copy"))
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes},mode=0700", "tmpfs", path], check=True)
            stack.callback(subprocess.call, ["umount", "--lazy", "--quiet", path])
            subprocess.run(["cp", "-a", f"{copy_path}/.", path], check=True)
            shutil.rmtree(copy_path)
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        yield


def set_free_bytes(mount_point: Path, free_bytes: int) -> None:
    """Resize the file `filler` until the file system at mount_point has free_bytes available."""
    with (mount_point / "filler").open("ab", buffering=0) as file:
        statistics = os.statvfs(mount_point)
        excess_bytes = statistics.f_bavail * statistics.f_frsize - free_bytes
        if excess_bytes < 0:
            file.truncate(max(0, file.tell() + excess_bytes))
        else:
            with contextlib.suppress(OSError):  # A concurrent writer can take part of the space.
                file.write(bytes(excess_bytes))


def get_config_path(federation: Federation, site: str, role: str) -> Path:
    return federation.get_site_directory(site) / "config" / f"{role}.toml"


def get_status(federation: Federation, site: str = "site01") -> dict[str, Any]:
    """Return the result of `status`, or an empty one if that fails."""
    result = federation.run_command("status", "--json", site=site, role="admin", check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {}


def run_until_success(federation: Federation, *arguments: object, timeout_seconds: float = 90, **options: Any) -> bytes:
    """Repeat a command until it exits with code 0, and return its standard output."""
    results = []

    def attempt_command() -> bool:
        results.append(federation.run_command(*arguments, check=False, **options))
        return results[-1].returncode == 0

    require(wait_until(attempt_command, timeout_seconds, 1), f"{arguments} kept failing: {results[-1].stderr[-600:]!r}")
    return results[-1].stdout


def restore_backup(federation: Federation, backup_path: Path) -> None:
    """Reset every core, restore backup_path at site01, and confirm every site."""
    for site in federation.sites:
        federation.inject_fault("kill", f"{site}-core")
        federation.run_command("core", "reset", "--config", get_config_path(federation, site, "core"))
    federation.run_command("core", "restore", backup_path, "--config", get_config_path(federation, "site01", "core"))
    for site in federation.sites:
        federation.inject_fault("start", f"{site}-core")
    for site in federation.sites:
        run_until_success(federation, "restore", "confirm", "--config", get_config_path(federation, site, "gateway"))


def list_users_with_disks(federation: Federation, site: str, disk_paths: list[Path]) -> bytes | None:
    """Run `site create-admin` on the gateway's directories of disk_paths alone, and return that profile's `user list`, or None."""
    directories = ", ".join(f"'{path}/gateway'" for path in disk_paths)
    config = re.sub(r"spare_directories = \[[^]]*\]\n", "", get_config_path(federation, site, "gateway").read_text())
    output_directory = federation.create_output_directory()
    config_path, profile = output_directory / "gateway.toml", output_directory / "profile"
    config_path.write_text(re.sub(r"state_directories = \[[^]]*\]", f"state_directories = [{directories}]", config))
    federation.run_command("--profile", profile, "site", "create-admin", "--config", config_path, check=False)
    listing = federation.run_command("--profile", profile, "user", "list", check=False)
    return None if listing.returncode else listing.stdout
