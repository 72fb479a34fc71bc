# `protect` saved the old directory after the published link was retargeted

**Found by.** An independent manual test (a model).

**How it showed.** `publish current`, where `current` is a symbolic link, then another target. `protect` exited 0 with
the former directory.

**Cause.** Only the resolved root was recorded.

**Fix.** The agent keeps the named path in its state directories, and a command's scan fails if that now leads
elsewhere. The stat cache was rejected as its place, since it may be deleted. A collection of an earlier release gets
the check with its next `publish`.

**Cost.** One read of a state file for each scan of a command.

**Test.** `TestCommandsFailAfterThePublishedLinkIsRetargeted`.
