package metadata_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const panicVariable = "FEDSTORE_TEST_PANIC"

// The child process of TestUnitsRestartUnlessMisconfigured ends here.
func init() {
	if os.Getenv(panicVariable) != "" {
		panic("planted")
	}
}

// readUnit returns the values of each setting of a systemd unit.
func readUnit(t *testing.T, path string) map[string][]string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	settings := map[string][]string{}
	for line := range strings.Lines(string(text)) {
		if key, value, found := strings.Cut(line, "="); found {
			settings[key] = append(settings[key], strings.Fields(value)...)
		}
	}
	return settings
}

// runUnderUnit runs a command with the unit's environment and limit, and reports whether systemd
// would start it again.
func runUnderUnit(t *testing.T, settings map[string][]string, environment []string, arguments ...string) (bool, string) {
	script := fmt.Sprintf(`ulimit -c %s && exec "$@"`, settings["LimitCORE"][0])
	command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", script, "sh"}, arguments...)...)
	command.Env, command.Dir = slices.Concat(settings["Environment"], environment), t.TempDir()
	output, err := command.CombinedOutput()
	require.Error(t, err)
	exitCode := strconv.Itoa(command.ProcessState.ExitCode()) // -1 after a signal
	return !slices.Contains(settings["RestartPreventExitStatus"], exitCode), string(output)
}

func TestUnitsRestartUnlessMisconfigured(t *testing.T) {
	t.Parallel()
	testBinary, err := os.Executable()
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(configPath, []byte("unknown_key = 1\n"), 0o600))
	for name, role := range map[string]string{"fedstore@.service": "core", "fedstore-agent.service": "agent"} {
		settings := readUnit(t, filepath.Join("..", "..", "deploy", name))
		require.Equal(t, []string{"always"}, settings["Restart"])
		require.Equal(t, []string{"0"}, settings["LimitCORE"], "a core dump would hold keys")

		isRestarted, output := runUnderUnit(t, settings, []string{panicVariable + "=1"}, testBinary)
		require.Contains(t, output, "panic: planted")
		require.True(t, isRestarted, name)

		isRestarted, output = runUnderUnit(t, settings, nil, simtest.GetExecutable(), "serve", role, "--config", configPath)
		require.Contains(t, output, "unknown_key")
		require.False(t, isRestarted, name)

		isRestarted, output = runUnderUnit(t, settings, nil, simtest.GetExecutable(), "serve", role, "--config", configPath+".unmounted")
		require.Contains(t, output, "read configuration")
		require.True(t, isRestarted, name)
	}
}
