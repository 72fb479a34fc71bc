package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

const testRetentionPeriod = 30 * 24 * time.Hour

// releaseInFuture returns a function that reports whether the released copy has been deleted.
func (f *fixture) releaseInFuture() (isDeleted func() bool) {
	t := f.T
	reader := f.replica.GetReader(raftgroup.Durability)
	driver := durabilitytest.NewDriver(reader, func(encoded []byte) ([]byte, error) {
		command := &pb.DurabilityCommand{}
		require.NoError(t, proto.Unmarshal(encoded, command))
		result, logIndex, err := f.replica.ProposeCommand(f.GetContext(), command)
		require.NoError(t, err)
		require.NoError(t, f.replica.WaitApplied(f.GetContext(), raftgroup.Durability, logIndex))
		return proto.Marshal(result)
	})
	file := &pb.FileVersion{CollectionId: f.CollectionID, Path: []byte("a"), Hash: make([]byte, content.HashSize), Size: 1}
	_, err := driver.SaveFiles(file)
	require.NoError(t, err)
	// A longer period gives the same deletion time as a clock that is ahead.
	_, err = driver.Execute(local.NewUpdateCopiesCommand(&pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: []*pb.FileVersion{file},
		RetentionPeriodNs: int64(testRetentionPeriod + 365*24*time.Hour),
	}))
	require.NoError(t, err)
	return func() bool {
		durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
		require.NoError(t, err)
		return durableCopy == nil
	}
}

func TestReleaseIsDueAfterTheClockIsCorrected(t *testing.T) {
	f, firstSeen, start := newFixture(t), map[int64]time.Time{}, time.Now()
	isDeleted := f.releaseInFuture()
	for _, elapsed := range []time.Duration{0, testRetentionPeriod - 1, testRetentionPeriod} {
		require.NoError(t, f.expireFutureReleases(f.GetContext(), firstSeen, start.Add(elapsed), testRetentionPeriod))
		require.Equal(t, elapsed == testRetentionPeriod, isDeleted(), "after %s", elapsed)
	}
	require.Empty(t, firstSeen)
}

func TestFutureReleaseIsDueAlthoughEveryCoreRestarts(t *testing.T) {
	const runCount, downtime = 3, 2 * testRetentionPeriod
	f, now := newFixture(t), time.Now()
	isDeleted := f.releaseInFuture()
	for runIndex := range runCount {
		firstSeen := f.loadFutureReleases(now)
		require.NoError(t, f.expireFutureReleases(f.GetContext(), firstSeen, now, testRetentionPeriod))
		now = now.Add(testRetentionPeriod / runCount)
		require.NoError(t, f.expireFutureReleases(f.GetContext(), firstSeen, now, testRetentionPeriod))
		require.Equal(t, runIndex == runCount-1, isDeleted(), "after run %d", runIndex)
		require.NoError(t, f.saveFutureReleases(firstSeen, now))
		now = now.Add(downtime)
	}
}
