# Trying the guides as a new user

A model that had written neither the guides nor the code followed README.md, the operator's and
researcher's guides, the runbooks and `--help`, and read the source only after the last runbook. No
person has tried them.

## Setup

Nine mount and network namespaces on one bridge stood for machines: six sites, a second machine of one
site, and two laptops. Each had its own `/etc`, accounts, host name and five tmpfs disks, so the commands
ran as printed, from the `make dist` archive, as `fedstore`, `alice` and `bob`, without `sim`.

Not tried: systemd as the supervisor (both units pass `systemd-analyze verify`, and a script ran their
command lines), `sudo` itself, OpenID Connect and a proxy.

These worked as written: `init`, admission of five further sites, a second store and gateway, every command
of the researcher's guide, the AWS CLI, a current rclone, the console link, replacing, adding and emptying
fragment disks, losing one and both metadata disks, maintenance, declaring a site lost and resuming it,
leaving, upgrading, `core recover`, and restoring a backup after the loss of three of five voters. No step
returned wrong bytes or lost data.

## Obstacles

| What happened | Fix |
|---|---|
| The guide ran `sudo systemctl` in the shell of `fedstore`, which has no such right | Two shells, stated once |
| `site invite south > south.token` made a file that all users could read | Commands that print a secret set mode 0600 on a redirected standard output |
| Without `chown`, `site join` failed with `state file "authority" was written to 0 disks ... denied\nmkdir ...` | Disks are checked first, and the message names `chown`. Joined errors are separated by semicolons |
| The example's `--pledge 300TB` was accepted for 6 GiB of disks | A warning |
| The guide promised 1.41× with nine disks. It takes ten, and twelve sites; the trial stored 4× | A table by sites and disks, and the condition in the README |
| With five sites, a maintenance window stops `protect`, which no page said | Stated in the guide and the runbook |
| The one-machine trial was a sentence, and following it reuses the metrics port | A script, run from the page's text |
| `sysctl -w` does not survive a reboot | `deploy/sysctl.conf` |
| "Add a store or gateway" omitted installation, `--listen-host` and the pledge | Added |
| "Run `user add` again for each further machine" made the first token invalid | The guide says when |
| The two guides gave the agent different paths, and only one matched its unit | One description |
| A user could not find the name that others must grant to | `whoami` |
| `30d` worked for `grant --expires`, but not for `s3 credentials --expires` or `site away --for`; `--start` refused a date | One duration type and one time type |
| The output of `find` was not valid for `project add --files-from` | `project add --collection` |
| `protect --retain-until 2020-01-01` succeeded and retained nothing | Exit code 2 |
| `audit` printed up to eight identical lines for one read | The text form prints each once a second; `--json` keeps all |
| After a site had left, every `audit` exited with code 4, for good | `--since` after its departure omits the site, and the runbook says so |
| `ls -l` showed directories as `d?????????`, which in `ls` means an error; `ls` did not mark an unpublished collection | Blank mode; a mark |
| Debian's rclone 1.60 failed with `LoadCustomCABundleError` | The example unsets `AWS_CA_BUNDLE` |
| `disk list` showed two stores' `/srv/disk01` alike, and `disk add` printed what read as a failure while it waited | The store's name; a neutral message |
| A core that was catching up listed every site as `learner, leads 3` | `unknown` |
| Nothing said how to recognize the case for `core recover` | The runbook names the state `recovering` |
| The restore runbook named `core.toml` without its directory and omitted `project remove` and `transfer`; none said to take backups; the upgrade's backup name failed the second time | Rewritten |

The corrected steps then ran again. The sites were upgraded one at a time to a later build on the way.

## Files as people save them

Twelve forms of a `--files-from` list and 29 of `store.toml` (encodings, line ends, spacing, other
scripts), and 16 configuration edits typed by the model, gave no silent misreading. Two rejections were
needless and are now accepted: a list with only carriage returns, and `scrub_interval = "14d"`. A trailing
space in a list is still part of the file name, and the error quotes it.

## Installation

At commit c1120a3, `fedstore demo` verified every byte as an ordinary user with an empty home, after
`git clone` of a local URL and `go install`. It did so from the Linux amd64 archive of 362e223, in 11.7 s.
The arm64, macOS and Windows archives were built and their file types checked, but not run.
