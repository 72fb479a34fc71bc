package linktargets

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/kv"
)

func TestPacedScanKeepsToItsRateAndFailsWhenCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := kv.NewMemory()
		for key := range uint32(4 * keysPerWait) {
			require.NoError(t, state.Set(binary.BigEndian.AppendUint32(nil, key), nil))
		}
		ctx, cancel := context.WithCancel(t.Context())
		var waitDuration time.Duration
		reader, keyCount := pacedReader{state, ctx, rate.NewLimiter(keysPerWait, keysPerWait), &waitDuration}, 0
		countKey := func(_, _ []byte) error {
			keyCount++
			return nil
		}
		require.NoError(t, kv.ScanRange(reader, nil, nil, countKey))
		require.Equal(t, 4*keysPerWait, keyCount)
		require.Equal(t, 3*time.Second, waitDuration)

		cancel()
		require.ErrorIs(t, kv.ScanRange(reader, nil, nil, countKey), context.Canceled)
	})
}
