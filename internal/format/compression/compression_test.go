package compression

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondLevelShortensNumberedRows(t *testing.T) {
	var rows []byte
	for row := range 9000 {
		rows = fmt.Appendf(rows, "%d,control,baseline,%d\n", 20_000+row, row%7)
	}
	output := AppendSmallest([]byte("prefix"), rows)
	require.Equal(t, "prefix", string(output[:6]))
	require.Less(t, len(output), len(AppendCompressed(nil, rows))*2/3)
	actual, err := AppendDecompressed(make([]byte, 0, len(rows)), output[6:])
	require.NoError(t, err)
	require.Equal(t, rows, actual)
}
