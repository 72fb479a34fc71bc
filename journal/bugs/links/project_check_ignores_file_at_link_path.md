# `project check` accepts a regular file at the path of a link

**Found by** an independent test of the clients (a model).

**How it showed.** A fetched symbolic link was replaced by a file with other content, and the check exited 0.

**Cause.** The search for extra files compared only paths, and the comparison of content skips links and directories.

**Fix.** The search compares types too. An absent link still passes, since a download through S3 has none.

**Tests.** `TestExactCheckRefusesAFileAtThePathOfAnotherType`, and
`test/reproductions/wrong/project_check_ignores_file_at_link_path.py`.

**Regression test.** `testCheckRefusesFileAtLinkPath` in `test/regressions`.
