"""P64 as docs/agent.md extends it: a credential in the first 256 KiB of a bzip2 archive is neither indexed nor served.

Trigger: 400 kB of data follow the owner's profile in a tar.bz2 file. With --control, the file is a tar.gz.
"""
import os
import tarfile

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("lab", {"data": os.urandom(400_000)})
        with tarfile.open(root / "home.archive", "w:gz" if IS_CONTROL else "w:bz2") as archive:
            archive.add(federation.sites["site01"]["user_profile"], "profile")
            archive.add(root / "data", "data")
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "lab:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site02")
        check_promise(not (output_directory / "lab/home.archive").exists(), "a grantee fetched an archive that begins with the owner's profile")


run_reproduction(run_scenario)
