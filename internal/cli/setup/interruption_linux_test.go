package setup_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/cli"
)

const childArgumentsVariable = "FEDSTORE_TEST_INIT_ARGUMENTS"

func TestKilledInitCanBeRepeated(t *testing.T) {
	if arguments := os.Getenv(childArgumentsVariable); arguments != "" {
		cli.Run(t.Context(), strings.Split(arguments, "\n"), os.Stdout, os.Stderr)
		return
	}
	for _, triggerPath := range []string{
		"disks1/d1/" + disklabel.FileName, "disks1/m1/gateway/state/authority", "disks1/m1/core", "disks1/m1/core/state/credentials",
	} {
		t.Run(triggerPath, func(t *testing.T) {
			h := newHarness(t)
			arguments := h.getSiteArguments(1, "init", "--site", "site1", "--index-shards", "1", "--profile", h.getPath("admin1"))
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestKilledInitCanBeRepeated$")
			child.Env = append(os.Environ(), childArgumentsVariable+"="+strings.Join(arguments, "\n"))
			require.NoError(t, child.Start())
			for start := time.Now(); ; {
				if _, err := os.Stat(h.getPath(triggerPath)); err == nil {
					break
				}
				require.Less(t, time.Since(start), testTimeout)
			}
			_, _ = child.Process.Kill(), child.Wait()
			// On a busy machine, the command may complete before the signal arrives.
			if _, err := os.Stat(h.getPath("admin1", "profile.toml")); err != nil {
				h.initializeFederation()
				require.Contains(t, h.runCommand(1, "other", append(arguments, "--profile", h.getPath("other"))...), "holds the keys")
			}
			h.serveSite(1, "core", "gateway")
			h.runCommand(0, "alice", "login", "--token-file", h.createToken("user", "add", "alice"))
		})
	}
}

func TestJoinThatWasInterruptedBeforeItsFirstFileCanBeRepeated(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core")
	join := h.getSiteArguments(2, "site", "join", "--token-file", h.createToken("site", "invite", "site2"))
	state := h.getPath("disks2", "m1", "gateway", "state")
	require.NoError(t, os.MkdirAll(state, 0o700))
	require.NoError(t, os.WriteFile(state+"/key-shares", []byte("x"), 0o600))
	require.Contains(t, h.runCommand(1, "admin2", join...), "holds the keys")
	require.NoError(t, os.Rename(state+"/key-shares", state+"/.partial-1"))
	require.True(t, h.runAdmission("admin2", join...).Admitted)
}
