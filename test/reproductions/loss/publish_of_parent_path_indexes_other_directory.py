"""B1, P59: `publish DIR` indexes the directory that DIR names for every other program.

The user has entered survey/code through a symbolic link in the home directory, so the shell's PWD has the link.
`ls ..` lists survey, and the user runs `publish ..`. With --control PWD is the physical path, as after `cd -P`.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"code/run.py": b"code", "results.csv": b"results"})
        home_directory = federation.write_files("home", {"diary.txt": b"private"})
        (home_directory / "code").symlink_to(root / "code")
        os.environ["PWD"] = str((root if IS_CONTROL else home_directory) / "code")
        os.chdir(os.environ["PWD"])
        if not root.samefile(".."):
            raise RuntimeError(f"'..' does not name {root}")
        if federation.run_command("publish", "..", "--name", "survey", site="site01", check=IS_CONTROL).returncode == 2:
            return
        federation.run_command("protect", "survey:", site="site01")
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "survey:", "--snapshot", 1, site="site01")]
        check_promise(paths == ["code/run.py", "results.csv"], f"publish and protect exited 0, and the snapshot has {paths}")


run_reproduction(run_scenario)
