package web

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSettingsOfTheManualPresignAndCopyEveryName(t *testing.T) {
	t.Parallel()
	findProgram(t, "aws")
	findProgram(t, "rclone")
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("content"), "control\x01": []byte("content")})
	manual, err := os.ReadFile("../../docs/s3.md")
	require.NoError(t, err)
	settings := `fedstore() { "$PROGRAM" --profile "$PROFILE" "$@"; }` + "\n"
	var syncRecipe string
	for line := range strings.Lines(string(manual)) {
		if strings.HasPrefix(line, "aws ") && strings.Contains(line, "s3 sync") && syncRecipe == "" {
			syncRecipe = strings.ReplaceAll(line, "survey", "study")
		}
		if strings.HasPrefix(line, "eval ") || strings.HasPrefix(line, "export ") {
			settings += line
		}
	}
	directory := t.TempDir()
	runLine := func(line string) string {
		command := exec.CommandContext(t.Context(), "sh", "-euc", settings+line)
		command.Dir, command.Stderr = directory, t.Output()
		command.Env = []string{
			"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
			"PROGRAM=" + simtest.GetExecutable(), "PROFILE=" + federation.GetUserProfile(readerSite),
		}
		output, err := command.Output()
		require.NoError(t, err, line)
		return strings.TrimSpace(string(output))
	}
	link := runLine(`aws --endpoint-url "$AWS_ENDPOINT_URL" s3 presign s3://study/data/file`)
	request, err := http.NewRequest(http.MethodGet, link, nil)
	require.NoError(t, err)
	assert.Equal(t, "content", string(sendRequest(t, newS3Client(t, federation, readerSite).http, request).body))

	runLine("env -u AWS_CA_BUNDLE rclone copy --retries 1 --low-level-retries 1 fed:study .")
	entries, err := os.ReadDir(filepath.Join(directory, "data"))
	require.NoError(t, err)
	require.Len(t, entries, 2)

	// The change keeps the size, and the object becomes newer than the local file.
	for i, expected := range []string{"dose=10", "dose=25"} {
		root := federation.WriteFiles(t, "data", map[string][]byte{"file": []byte(expected)})
		mtime := time.Now().Add(time.Duration(i-2) * time.Minute)
		require.NoError(t, os.Chtimes(filepath.Join(root, "file"), mtime, mtime))
		federation.RunAsUser(t, ownerSite, "project", "update", "study")
		runLine(syncRecipe)
		require.Equal(t, expected, runLine("cat study/data/file"))
	}
}
