package protect

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobWithoutRoomInTheBudgetReadsItsBlocksAgain(t *testing.T) {
	const blockCount = 12
	for _, freeBytes := range []int64{0, maxSharedRetainedBytes} {
		f := newBlobFixture(t)
		f.limits.maxRecordCount, f.memoryBudget = 2, NewMemoryBudget()
		// Other jobs hold the rest.
		f.memoryBudget.retainedBytes.used.Store(maxSharedRetainedBytes - freeBytes)
		f.memoryBudget.openRecords.used.Store(maxSharedRecordCount)
		var readCount atomic.Int32
		f.source = failingSource{f.memory, func(string, uint64) error {
			readCount.Add(1)
			return nil
		}}
		for index := range blockCount / 2 {
			f.setFile(fmt.Sprint(index), generateText(2*blockSize-index))
		}
		f.requireBlobsSaved()
		expectedReadCount := blockCount
		if freeBytes == 0 {
			expectedReadCount *= 2
		}
		require.EqualValues(t, expectedReadCount, readCount.Load())
		require.Equal(t, maxSharedRetainedBytes-freeBytes, f.memoryBudget.retainedBytes.used.Load())
		require.EqualValues(t, maxSharedRecordCount, f.memoryBudget.openRecords.used.Load())
	}
}

func TestFailedFileReturnsItsPartOfTheBudget(t *testing.T) {
	f := newBlobFixture(t)
	f.memoryBudget = NewMemoryBudget()
	f.source = failingSource{f.memory, func(_ string, blockIndex uint64) error {
		if blockIndex == 3 {
			return errors.New("read error")
		}
		return nil
	}}
	f.setFile("failed", generateText(5*blockSize))
	f.setFile("saved", generateText(2*blockSize))
	f.requireBlobsSaved("failed")
	require.Zero(t, f.memoryBudget.retainedBytes.used.Load())
}

func TestAccountExceedsItsQuotaOnlyWithItsFirstCharge(t *testing.T) {
	quota := &sharedQuota{limit: 10}
	first, second := newQuotaAccount(quota), newQuotaAccount(quota)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.True(t, first.tryCharge(10))
	require.False(t, second.tryCharge(1))
	require.NoError(t, second.waitAndCharge(cancelled, 4))
	require.ErrorIs(t, second.waitAndCharge(cancelled, 4), context.Canceled)
	go second.releaseAmount(4)
	require.NoError(t, second.waitAndCharge(t.Context(), 3))
	first.closeAccount()
	require.EqualValues(t, 3, quota.used.Load())
}
