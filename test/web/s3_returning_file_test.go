package web

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncNoticesAFileThatReturnsWithItsSizeAndMtime(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "aws")
	federation, outputDirectory := startFederation(t, 2, map[string][]byte{"other": {1}}), t.TempDir()
	directory, mtime := filepath.Join(federation.PublishRoot, "data"), time.Unix(1_600_000_000, 0)
	path := filepath.Join(directory, "file")
	publishFiles := func() { federation.RunAsUser(t, ownerSite, "publish", directory, "--name", "data") }
	requireSync := func(content string) {
		require.NoError(t, os.WriteFile(filepath.Join(federation.PublishRoot, "staged"), []byte(content), 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(federation.PublishRoot, "staged"), mtime, mtime))
		require.NoError(t, os.Rename(filepath.Join(federation.PublishRoot, "staged"), path))
		publishFiles()
		client := newS3Client(t, federation, ownerSite)
		arguments := []string{"--endpoint-url", client.Endpoint, "--ca-bundle", client.CAFile, "s3", "sync", "--exact-timestamps", "s3://data/", outputDirectory}
		output, err := newClientCommand(t.Context(), t, client, program, arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
		requireFiles(t, outputDirectory, map[string][]byte{"other": {1}, "file": []byte(content)})
	}
	requireSync("aaaa")
	require.NoError(t, os.Remove(path))
	publishFiles()
	requireSync("bbbb")
	federation.RunAsUser(t, ownerSite, "unpublish", "data")
	requireSync("cccc")
}
