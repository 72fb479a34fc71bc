package researcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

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
		operands, err := readOperands([]string{"data:first"}, path)
		require.NoError(t, err)
		require.Equal(t, []string{"data:first", "data:é", "data:b "}, operands, name)
	}
}
