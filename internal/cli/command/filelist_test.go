package command

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/names"
)

func FuzzPathSurvivesFileList(f *testing.F) {
	for _, path := range []string{
		"a\nb", `a\nb`, "-r", "a:b", "\xff\xfea", "a ", " ", `"a"`, ` "a" `, "a\r", "\ufeffa", "`a`", "'a'", "\u00a0",
		"é\x1b",
	} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		if names.ValidatePath([]byte(path)) != nil {
			return
		}
		line := QuotePath(path)
		require.Equal(t, line, names.EscapeText(line), "the line is printable")
		for _, list := range []string{
			line + "\n" + line, line + "\r" + line, "\ufeff" + line + "\r\n\r\n \n\ufeff" + line + "\r\n",
			strings.Repeat(TerminatePath(path), 2),
		} {
			entries, err := appendListEntries(nil, []byte(list))
			require.NoError(t, err)
			require.Len(t, entries, 2, "%q", list)
			for _, entry := range entries {
				require.Equal(t, path, strings.TrimPrefix(entry, "./"), "%q", list)
			}
		}
	})
}

func TestFileListsOfOtherSystems(t *testing.T) {
	for name, list := range map[string]string{
		"plain":            "data:é\ndata:b \n",
		"no final line":    "\ndata:é\n  \ndata:b ",
		"Windows UTF-8":    "\xef\xbb\xbfdata:é\r\ndata:b \r\n",
		"Windows UTF-16":   "\xff\xfed\x00a\x00t\x00a\x00:\x00\xe9\x00\r\x00\n\x00d\x00a\x00t\x00a\x00:\x00b\x00 \x00",
		"carriage returns": "data:é\rdata:b \r",
		"separated by NUL": "data:é\x00data:b \x00",
	} {
		path := filepath.Join(t.TempDir(), "list")
		require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
		operands, err := ReadOperands([]string{"data:first"}, path)
		require.NoError(t, err)
		require.Equal(t, []string{"data:first", "data:é", "data:b "}, operands, name)
	}
}

func TestWideTextWithoutAByteOrderMarkIsRefused(t *testing.T) {
	for _, list := range []string{
		"a\x00/\x00b\x00", "\x00a\x00.\x00c", "first\na\x00.\x00c\x00", "a\x00\x00\x00\n\x00\x00\x00",
		"\xff\xfe\x00\x00a\x00\x00\x00/\x00\x00\x00",
	} {
		_, err := appendListEntries(nil, []byte(list))
		require.ErrorContains(t, err, "save the list as UTF-8", "%q", list)
	}
	entries, err := appendListEntries(nil, []byte(".\x00./a\x00b\x00c\x00"+TerminatePath("\n")))
	require.NoError(t, err)
	require.Equal(t, []string{".", "./a", "b", "c", "./\n"}, entries)
}
