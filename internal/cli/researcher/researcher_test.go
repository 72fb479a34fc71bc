package researcher

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileListsOfOtherSystems(t *testing.T) {
	for name, list := range map[string]string{
		"plain":            "data:é\ndata:b \n",
		"no final line":    "\ndata:é\n  \ndata:b ",
		"Windows UTF-8":    "\xef\xbb\xbfdata:é\r\ndata:b \r\n",
		"Windows UTF-16":   "\xff\xfed\x00a\x00t\x00a\x00:\x00\xe9\x00\r\x00\n\x00d\x00a\x00t\x00a\x00:\x00b\x00 \x00",
		"separated by NUL": "data:é\x00data:b \x00",
	} {
		path := filepath.Join(t.TempDir(), "list")
		require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
		operands, err := readOperands([]string{"data:first"}, path)
		require.NoError(t, err)
		require.Equal(t, []string{"data:first", "data:é", "data:b "}, operands, name)
	}
}

func TestTimeFlag(t *testing.T) {
	noon := time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
	for text, expected := range map[string]time.Time{
		"2030-01-02T12:00:00Z": noon, "2030-01-02 13:00:00+01:00": noon, "2030-01-02T12:00Z": noon, "2030-01-02T12:00:00.5Z": noon.Add(time.Second / 2),
		"2030-01-02": time.Date(2030, 1, 2, 0, 0, 0, 0, time.Local), "2030-01-02 12:00": time.Date(2030, 1, 2, 12, 0, 0, 0, time.Local),
	} {
		var flag timeFlag
		require.NoError(t, flag.Set(text))
		require.True(t, expected.Equal(time.Time(flag)), text)
	}
	for _, text := range []string{"", "01/02/2030", "2.1.2030", "2030-02-30", "30-01-02"} {
		require.ErrorContains(t, new(timeFlag).Set(text), "such as 2030-01-31", text)
	}
}

func TestLifetimeFlag(t *testing.T) {
	var flag lifetimeFlag
	require.NoError(t, flag.Set("30d"))
	require.Equal(t, 720*time.Hour, time.Duration(flag))
	for _, text := range []string{"0s", "-1h", "0d", "1.5d", "30", "999999d"} {
		require.Error(t, flag.Set(text), text)
	}
}
