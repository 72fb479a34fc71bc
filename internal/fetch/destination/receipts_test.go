package destination

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/watchdog"
)

func TestOldReceiptExpires(t *testing.T) {
	const queryID, oldReceipt, newReceipt = 1, 2, 3
	oldTime := time.Now().Add(-maxReceiptAge - time.Hour)
	var records []byte
	for _, record := range []uint64{
		timeRecordTag<<32 | uint64(oldTime.Unix()), oldReceipt, timeRecordTag<<32 | uint64(time.Now().Unix()), newReceipt,
	} {
		records = binary.BigEndian.AppendUint64(records, record)
	}
	for _, isFileOld := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), formatTemporaryName(0, queryID, partialSuffix))
		require.NoError(t, os.WriteFile(path, records, 0o600))
		if isFileOld {
			require.NoError(t, os.Chtimes(path, oldTime, oldTime))
		}
		root, err := Open(filepath.Dir(path), Options{Progress: &watchdog.Clock{}})
		require.NoError(t, err)
		root.LoadReceipts(queryID)
		require.False(t, root.HasReceipt(oldReceipt))
		require.Equal(t, !isFileOld, root.HasReceipt(newReceipt))
		root.Close()
	}
}
