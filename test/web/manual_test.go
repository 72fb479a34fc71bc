package web

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runScript returns the output of a shell script in which fedstore has the reader's profile.
func runScript(t *testing.T, federation *simtest.Federation, directory, script string) string {
	const definition = `fedstore() { "$PROGRAM" --profile "$PROFILE" "$@"; }` + "\n"
	command := exec.CommandContext(t.Context(), "sh", "-euc", definition+script)
	command.Dir, command.Stderr = directory, t.Output()
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"PROGRAM=" + simtest.GetExecutable(), "PROFILE=" + federation.GetUserProfile(readerSite),
	}
	output, err := command.Output()
	require.NoError(t, err, script)
	return strings.TrimSpace(string(output))
}

// readRecipe returns the code block of the manual that contains marker, after the line that gets keys.
func readRecipe(t *testing.T, marker string) string {
	manual, err := os.ReadFile("../../docs/guides/s3.md")
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?s)```(\\w+)\n(.*?)```").FindAllStringSubmatch(string(manual), -1) {
		if language, code := block[1], block[2]; strings.Contains(code, marker) {
			if language == "python" {
				code = os.Getenv("FEDSTORE_TEST_PYTHON") + " <<'END'\n" + code + "END\n"
			}
			return `eval "$(fedstore s3 credentials)"` + "\n" + code
		}
	}
	require.FailNow(t, "no code block contains "+marker)
	return ""
}

func TestRecipesOfTheManual(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"a.csv": []byte("dose,10"), "b.csv": []byte("dose,25")})
	t.Run("s5cmd", func(t *testing.T) {
		findProgram(t, "s5cmd")
		output := runScript(t, federation, t.TempDir(), readRecipe(t, "s5cmd ")+"cat data/a.csv data/b.csv")
		require.True(t, strings.HasSuffix(output, "dose,10dose,25"), output)
	})
	t.Run("s3fs", func(t *testing.T) {
		if os.Getenv("FEDSTORE_TEST_PYTHON") == "" {
			t.Skip("FEDSTORE_TEST_PYTHON is not set")
		}
		require.Equal(t, "dose,10\ndose,25", runScript(t, federation, t.TempDir(), readRecipe(t, "import s3fs")))
	})
	t.Run("samtools", func(t *testing.T) {
		findProgram(t, "samtools")
		const inRegion = "b\t0\tchr1\t1500\t60\t4M\t*\t0\t0\tACGT\tIIII"
		alignments := "@SQ\tSN:chr1\tLN:9000\n" + strings.Replace(inRegion, "1500", "10", 1) + "\n" + inRegion + "\n"
		root := federation.WriteFiles(t, "data", map[string][]byte{"reads.sam": []byte(alignments)})
		runScript(t, federation, root, "samtools view -o reads.bam reads.sam && samtools index reads.bam")
		federation.RunAsUser(t, ownerSite, "project", "add", "study", "data:reads.bam", "data:reads.bam.bai")
		require.Equal(t, inRegion, runScript(t, federation, t.TempDir(), readRecipe(t, "samtools view")))
	})
}

func TestSettingsOfTheManualPresignAndCopyEveryName(t *testing.T) {
	t.Parallel()
	findProgram(t, "aws")
	findProgram(t, "rclone")
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("content"), "control\x01": []byte("content")})
	manual, err := os.ReadFile("../../docs/guides/s3.md")
	require.NoError(t, err)
	var settings, syncRecipe string
	awsAndRcloneRecipes, _, _ := strings.Cut(string(manual), "\ns5cmd")
	for line := range strings.Lines(awsAndRcloneRecipes) {
		if strings.HasPrefix(line, "aws ") && strings.Contains(line, "s3 sync") && syncRecipe == "" {
			syncRecipe = strings.ReplaceAll(line, "survey", "study")
		}
		if strings.HasPrefix(line, "eval ") || strings.HasPrefix(line, "export ") {
			settings += line
		}
	}
	directory := t.TempDir()
	runLine := func(line string) string { return runScript(t, federation, directory, settings+line) }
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
