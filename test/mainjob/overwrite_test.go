package mainjob

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// overwriteLastByte changes a file in place and keeps its size and modification time.
func overwriteLastByte(t *testing.T, path string, original []byte) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^original[len(original)-1]}, info.Size()-1)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
}

func TestOverwrittenFileIsNeverServed(t *testing.T) {
	t.Parallel()
	const reader, size = "site05", 96 << 20
	topology := sim.NewTopology(5)
	topology.Sites[0].LinkMbit = new(200.0) // A transfer of size bytes lasts 4 s.
	federation := simtest.Start(t, topology)
	profile := federation.GetUserProfile(reader)
	large := simtest.GenerateBytes(1, size)

	// pinFile publishes one file as collection name and pins it in a project of the reader.
	pinFile := func(t *testing.T, name string, data []byte) (path, target string) {
		directory := federation.WriteFiles(t, name, map[string][]byte{"file": data})
		federation.RunAsUser(t, origin, "publish", directory, "--name", name)
		federation.RunAsUser(t, origin, "project", "create", name+"-project")
		federation.RunAsUser(t, origin, "project", "add", name+"-project", name+":")
		federation.RunAsUser(t, origin, "grant", name+"-project", sim.GetUser(reader))
		return filepath.Join(directory, "file"), name + "-project:" + name + "/file"
	}
	// runWithOverwrite overwrites path once the origin has sent the first megabyte of a command.
	runWithOverwrite := func(t *testing.T, path, profile string, stdout io.Writer, arguments ...string) int {
		getSentBytes := func() uint64 {
			status, err := federation.GetStatus()
			require.NoError(t, err)
			return status.Sites[0].SentBytes
		}
		threshold := getSentBytes() + 1<<20
		process := federation.NewCommand(t.Context(), profile, arguments...)
		process.Stdout = stdout
		require.NoError(t, process.Start())
		require.Eventually(t, func() bool { return getSentBytes() > threshold }, simtest.Timeout, 10*time.Millisecond)
		overwriteLastByte(t, path, large)
		_ = process.Wait()
		require.Contains(t, []int{0, 5}, process.ProcessState.ExitCode())
		return process.ProcessState.ExitCode()
	}

	t.Run("before", func(t *testing.T) {
		for name, data := range map[string][]byte{"small": large[:100], "medium": large[:1<<20]} {
			path, target := pinFile(t, name, data)
			overwriteLastByte(t, path, data)
			output := t.TempDir()
			federation.RequireExit(t, 5, profile, "fetch", target, output)
			require.NoFileExists(t, filepath.Join(output, name, "file"))
			require.True(t, bytes.HasPrefix(data[:len(data)-1], federation.RequireExit(t, 5, profile, "cat", target).Stdout))
			federation.RequireExit(t, 5, federation.GetUserProfile(origin), "protect", target)
		}
	})
	t.Run("before, with a durable copy", func(t *testing.T) {
		data := large[:1<<20]
		path, target := pinFile(t, "saved", data)
		federation.RunAsUser(t, origin, "protect", "saved:")
		overwriteLastByte(t, path, data)
		require.True(t, bytes.Equal(data, federation.RunAsUser(t, reader, "cat", target).Stdout))
	})
	t.Run("during cat", func(t *testing.T) {
		path, target := pinFile(t, "cat", large)
		var actual bytes.Buffer
		exitCode := runWithOverwrite(t, path, profile, &actual, "cat", target)
		require.True(t, bytes.HasPrefix(large, actual.Bytes()))
		require.Equal(t, exitCode == 0, actual.Len() == size)
	})
	t.Run("during fetch", func(t *testing.T) {
		path, target := pinFile(t, "fetch", large)
		output := t.TempDir()
		exitCode := runWithOverwrite(t, path, profile, nil, "fetch", target, output)
		actual, exists := readTree(t, output)["fetch/file"]
		require.Equal(t, exitCode == 0, exists)
		require.True(t, !exists || bytes.Equal(large, actual))
	})
	t.Run("during protect", func(t *testing.T) {
		path, target := pinFile(t, "protect", large)
		exitCode := runWithOverwrite(t, path, federation.GetUserProfile(origin), nil, "protect", "protect:")
		actual := federation.RequireExit(t, exitCode, profile, "cat", target).Stdout
		require.True(t, bytes.HasPrefix(large, actual))
		require.Equal(t, exitCode == 0, len(actual) == size)
	})
}
