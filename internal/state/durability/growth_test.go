package durability_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

var growthStripeCount = flag.Int("growth-stripe-count", 25, "stripes of 8,192 files in BenchmarkLifeOfSmallFiles")

func listStripeFiles(stripeIndex int) []*pb.FileVersion {
	files := make([]*pb.FileVersion, pack.MaxItemCount)
	for i := range files {
		number := stripeIndex*len(files) + i
		path := fmt.Appendf(nil, "run-%04d/sample-%02d/measurement-%08d.dat", number/10000, number/100%100, number)
		files[i] = &pb.FileVersion{CollectionId: 1, Path: path, Hash: new(sha256.Sum256(path))[:], Size: 64, Mode: 0o644}
	}
	return files
}

// BenchmarkLifeOfSmallFiles reports the time that one replica on Pebble takes to apply each step for one file.
func BenchmarkLifeOfSmallFiles(b *testing.B) {
	for b.Loop() {
		store, err := raftstore.Open(raftstore.Options{
			FS: vfs.Default, Directories: []string{b.TempDir()}, SiteID: 1, CacheBytes: 512 << 20,
			Logger: slog.New(slog.DiscardHandler), Abort: func(err error) { b.Error(err) },
		})
		require.NoError(b, err)
		var logIndex uint64
		var applyDuration time.Duration
		driver := durabilitytest.NewDriver(store.GetReader(raftgroup.Durability), func(command []byte) (result []byte, err error) {
			logIndex++
			defer func(start time.Time) { applyDuration += time.Since(start) }(time.Now())
			err = store.UpdateState(raftgroup.Durability, func(spaces protocol.Spaces) (_ *pb.RaftAppliedState, err error) {
				entry := kv.LogEntry{Index: logIndex, TimeNanos: int64(logIndex), Version: version.V4, Command: command}
				result, err = durability.Apply(spaces.Machine, entry)
				return &pb.RaftAppliedState{Index: logIndex}, err
			})
			return result, err
		})
		require.NoError(b, driver.AddSites(7, 4))
		measureStep := func(name string, applyFiles func([]*pb.FileVersion)) {
			applyDuration = 0
			for stripeIndex := range *growthStripeCount {
				applyFiles(listStripeFiles(stripeIndex))
			}
			b.ReportMetric(float64(applyDuration.Microseconds())/float64(*growthStripeCount*pack.MaxItemCount), name+"-µs/file")
		}
		measureStep("commit", func(files []*pb.FileVersion) {
			items := make([]*pb.PackItem, len(files))
			for i, file := range files {
				items[i] = durabilitytest.NewBlobItem(file, 0)
			}
			stripe, err := driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_PROJECT, "", items...)
			require.NoError(b, err)
			_, err = driver.Execute(durabilitytest.NewCommitCommand(stripe, items))
			require.NoError(b, err)
		})
		updateCopies := func(action pb.CopyAction) func([]*pb.FileVersion) {
			return func(files []*pb.FileVersion) {
				for batch := range slices.Chunk(files, contentstate.MaxCopyBatchSize) {
					update := &pb.UpdateCopiesCommand{Action: action, Files: batch, RetentionPeriodNs: 1}
					_, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
					require.NoError(b, err)
				}
			}
		}
		measureStep("release", updateCopies(pb.CopyAction_COPY_ACTION_RELEASE))
		measureStep("delete", updateCopies(pb.CopyAction_COPY_ACTION_DELETE))
		require.NoError(b, contentstate.ScanBlobs(store.GetReader(raftgroup.Durability), func(blob *contentstate.Blob) error {
			return fmt.Errorf("blob %x was not deleted", blob.Hash)
		}))
		require.NoError(b, store.Close())
	}
}
