"""P24, P70: listings and restores of one snapshot agree on its tree.

The only file of a saved directory is deleted, and `protect` of that file records the removal. The whole restore
creates the directory, so `ls` must list it, and a fetch of it must succeed.
The control protects the directory instead of the file.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"README": b"text", "results/a": b"1"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "results/a").unlink()
        federation.run_command("protect", "survey:results" if IS_CONTROL else "survey:results/a", site="site01", check=False)
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "survey:", output_directory, "--snapshot", 2, site="site01")
        assert (output_directory / "results").is_dir()
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "survey:", "--snapshot", 2, site="site01")]
        fetch = federation.run_command("fetch", "survey:results", output_directory, "--snapshot", 2, site="site01", check=False)
        check_promise(
            "results" in paths and fetch.returncode == 0,
            f"the restore creates results/, but ls lists {paths}, and its fetch exits with code {fetch.returncode}: {fetch.stderr!r}",
        )


run_reproduction(run_scenario)
