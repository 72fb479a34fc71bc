package web

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// newProjectFiles returns more than one page of keys, and a file that clients download in ranges.
func newProjectFiles() map[string][]byte {
	files := map[string][]byte{"large.bin": simtest.GenerateBytes(1, 20<<20+1), "empty": nil}
	for _, name := range []string{"a b", "a+b", "a%20b", "100%", "été/café", "<&>'\"", "a?b#c=d;e", "dir with space/x~(1)*"} {
		files[name] = []byte(name)
	}
	for i := range 1010 {
		files[fmt.Sprintf("many/é +%%%04d", i)] = fmt.Append(nil, i)
	}
	return files
}

func requireFiles(t *testing.T, directory string, expected map[string][]byte) {
	fileCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		fileCount++
		actual, err := os.ReadFile(filepath.Join(directory, path))
		require.Contains(t, expected, path)
		require.True(t, bytes.Equal(expected[path], actual), "%q", path)
		return err
	}))
	require.Len(t, expected, fileCount)
}

// newClientCommand gives the program client's credentials and no others.
func newClientCommand(
	ctx context.Context, t *testing.T, client *s3Client, program string, arguments ...string,
) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8", "AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + client.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + client.SecretAccessKey,
		"RCLONE_CONFIG_SITE_TYPE=s3", "RCLONE_CONFIG_SITE_PROVIDER=Other", "RCLONE_CONFIG_SITE_ENDPOINT=" + client.Endpoint, "RCLONE_CA_CERT=" + client.CAFile,
		"RCLONE_CONFIG_SITE_ACCESS_KEY_ID=" + client.AccessKeyID, "RCLONE_CONFIG_SITE_SECRET_ACCESS_KEY=" + client.SecretAccessKey,
	}
	return command
}

func runProgram(t *testing.T, client *s3Client, program string, arguments ...string) (string, error) {
	output, err := newClientCommand(t.Context(), t, client, program, arguments...).CombinedOutput()
	return string(output), err
}

func TestRclone(t *testing.T) {
	t.Parallel()
	program, files := findProgram(t, "rclone"), newProjectFiles()
	federation := startFederation(t, 2, files)
	client, directory := newS3Client(t, federation, readerSite), t.TempDir()
	runRclone := func(arguments ...string) (string, error) {
		return runProgram(t, client, program, append(arguments, "-v", "--transfers=16", "--checkers=16", "--multi-thread-cutoff=4M", "--retries=1")...)
	}
	for _, step := range []struct {
		arguments      []string
		expectedOutput string
	}{
		{[]string{"lsd", "site:"}, "study"},
		{[]string{"copy", "site:study/data", directory}, "Copied (new)"},
		{[]string{"check", "--download", "site:study/data", directory}, fmt.Sprint(len(files), " matching files")},
		{[]string{"sync", "site:study/data", directory}, "There was nothing to transfer"},
	} {
		output, err := runRclone(step.arguments...)
		require.NoError(t, err, output)
		require.Contains(t, output, step.expectedOutput)
	}
	// rclone's ranges have no If-Match, so a changed file needs a single stream or new keys.
	files["large.bin"] = simtest.GenerateBytes(2, 20<<20+2)
	federation.RunAsUser(t, ownerSite, "publish", federation.WriteFiles(t, "data", map[string][]byte{"large.bin": files["large.bin"]}), "--name", "data")
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	output, err := runRclone("copy", "site:study/data/large.bin", t.TempDir())
	require.Error(t, err, output)
	require.Contains(t, output, "fedstore s3 credentials")
	singleStreamDirectory := t.TempDir()
	output, err = runRclone("copy", "site:study/data/large.bin", singleStreamDirectory, "--multi-thread-streams=0")
	require.NoError(t, err, output)
	requireFiles(t, singleStreamDirectory, map[string][]byte{"large.bin": files["large.bin"]})
	client = newS3Client(t, federation, readerSite)
	output, err = runRclone("copy", "site:study/data/large.bin", directory)
	require.NoError(t, err, output)

	federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	output, err = runRclone("sync", "site:study/data", directory)
	require.Error(t, err, output)
	requireFiles(t, directory, files)
}

func TestAWSCLI(t *testing.T) {
	t.Parallel()
	program, files := findProgram(t, "aws"), newProjectFiles()
	federation := startFederation(t, 2, files)
	client, directory := newS3Client(t, federation, readerSite), t.TempDir()
	runAWS := func(arguments ...string) (string, error) {
		return runProgram(t, client, program, append([]string{"--endpoint-url", client.Endpoint, "--ca-bundle", client.CAFile, "s3"}, arguments...)...)
	}
	output, err := runAWS("sync", "s3://study/data", directory)
	require.NoError(t, err, output)
	requireFiles(t, directory, files)
	output, err = runAWS("sync", "s3://study/data", directory)
	require.NoError(t, err, output)
	require.Empty(t, output)

	// A region without the legacy signature makes version 1 of the CLI presign with version 4.
	link, err := runAWS("presign", "s3://study/data/a+b", "--region", "eu-central-1")
	require.NoError(t, err, link)
	presigned, err := http.NewRequest(http.MethodGet, strings.TrimSpace(link), nil)
	require.NoError(t, err)
	require.Equal(t, "a+b", string(sendRequest(t, client.http, presigned).body))

	federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	requireError(t, sendRequest(t, client.http, presigned), http.StatusForbidden, "AccessDenied")
	output, err = runAWS("cp", "s3://study/data/empty", t.TempDir())
	require.Error(t, err)
	require.Contains(t, output, "403")
}
