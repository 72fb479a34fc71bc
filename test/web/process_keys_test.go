package web

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each command is a process with its own keys. The object changes after the first has read it.
func TestProcessesOfOneProfileDoNotMixRanges(t *testing.T) {
	t.Parallel()
	program, files := findProgram(t, "aws"), map[string][]byte{"ranged": []byte("aaaa"), "listed": []byte("aaaa")}
	federation, directory := startFederation(t, 2, files), t.TempDir()
	client, configPath, partPath := newS3Client(t, federation, readerSite), filepath.Join(directory, "config"), filepath.Join(directory, "part")
	require.NoError(t, os.WriteFile(configPath, federation.RunAsUser(t, readerSite, "s3", "profile").Stdout, 0o600))
	runAWS := func(arguments ...string) (string, error) {
		command := newClientCommand(t.Context(), t, client, program, append([]string{"--profile", "fedstore", "--endpoint-url", client.Endpoint}, arguments...)...)
		command.Env = append(command.Env, "AWS_CONFIG_FILE="+configPath)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	getRange := func(name, byteRange string) (string, error) {
		return runAWS("s3api", "get-object", "--bucket", "study", "--key", "data/"+name, "--range", byteRange, partPath)
	}
	output, err := getRange("ranged", "bytes=0-1")
	require.NoError(t, err, output)
	output, err = runAWS("s3", "ls", "s3://study/data/listed")
	require.NoError(t, err, output)

	files = map[string][]byte{"ranged": []byte("bbbb"), "listed": []byte("bbbbbb")}
	federation.WriteFiles(t, "data", files)
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	for name := range files {
		output, err = getRange(name, "bytes=2-3")
		require.Error(t, err, "the range of %s continues another version", name)
		require.Contains(t, output, "PreconditionFailed")
	}

	outputDirectory := t.TempDir()
	output, err = runAWS("s3", "sync", "s3://study/data/", outputDirectory)
	require.NoError(t, err, output)
	requireFiles(t, outputDirectory, files)

	t.Run("separate credentials", func(t *testing.T) {
		require.Equal(t, "bb", string(client.sendRequest(t, "GET", "/study/data/ranged", "Range", "bytes=2-3").body))
		t.Skip("expected failure: the gateway takes the keys of each `s3 credentials` for another job, so their ranges can mix versions")
	})
}
