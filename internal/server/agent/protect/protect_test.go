package protect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

const blockSize = content.BlockSize

func (f *fixture) requireSiteUnused(site string) {
	f.Helper()
	for _, stripe := range f.listCommittedStripes() {
		require.False(f, slices.ContainsFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == site }), "stripe %d uses %s", stripe.Id, site)
	}
}

func TestFilesRoundTrip(t *testing.T) {
	for _, layout := range [][2]uint32{{2, 1}, {3, 5}, {8, 8}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			f := newFixture(t, int(layout[0])+2, layout[0], layout[1])
			f.limits.maxPayloadSize, f.limits.maxRecordCount = 9<<20, 200
			f.addFiles(0, 1, blockSize-1, blockSize, blockSize+1, 3*blockSize, 20<<20+17)
			f.addFiles(slices.Repeat([]int{0, 700, 9000}, 100)...)
			final := f.requireSaved()
			require.EqualValues(t, 4, final.StripeCount)
			require.Len(t, f.listCommittedStripes(), 4)
		})
	}
}

func TestLanesFillTheLink(t *testing.T) {
	require.Equal(t, 1, getLaneCount(0, 10))
	require.Equal(t, 1, getLaneCount(125e6, 8))
	require.Equal(t, 2, getLaneCount(125e6, 4))
	require.Equal(t, 7, getLaneCount(1250e6, 10))
	require.Equal(t, maxLaneCount, getLaneCount(1<<64-1, 4))
}

func TestNoFilesOpenNoSession(t *testing.T) {
	f := newFixture(t, 4, 2, 1)
	final, err := f.runJob(t.Context())
	require.NoError(t, err)
	require.Zero(t, final.StripeCount)
	require.Zero(t, storetest.Query(f.core, func(state *storetest.State) uint64 { return state.LogIndex }))
}

func TestChangedFileFailsAlone(t *testing.T) {
	f := newFixture(t, 4, 2, 2)
	f.limits.maxPayloadSize = 8 << 20
	f.addFiles(5000, 5000, 6<<20, 40<<20, 5000, 1<<20)
	f.contents["1"][4999]++
	f.contents["3"][12<<20]++
	final := f.requireSaved("1", "3")
	for _, failure := range final.Failures {
		require.Equal(t, errcode.Corrupt, errcode.Get(errcode.FromFailure(failure.Failure)))
	}
	// The changed file's record holds nothing, least of all the plaintext that was read.
	stripe := f.listCommittedStripes()[0]
	item := storetest.Query(f.core, func(state *storetest.State) *pb.PackItem { return state.Items[stripe.Id][1] })
	require.True(t, item.Abandoned)
	require.Equal(t, make([]byte, 5000), f.readPayload(stripe)[item.Extent.Offset:][:5000])
}

func TestStripeOfFailedFilesIsAborted(t *testing.T) {
	f := newFixture(t, 4, 2, 2)
	f.addFiles(100, 6<<20)
	f.contents["1"][3<<20]++
	final := f.requireSaved("1")
	require.Less(t, final.StoredBytes, uint64(10_000))
	require.Equal(t, 1, storetest.Query(f.core, func(state *storetest.State) int { return state.AbortCount }))
}

func TestFailedStoreIsReplaced(t *testing.T) {
	const failureOffset = 256 << 10 // within the smallest group, so that the site can finish none
	failures := map[string]func(f *fixture, site string){
		"stopped": func(f *fixture, site string) { f.stores[site].Stop() },
		"reset": func(f *fixture, site string) {
			f.interceptUploads(site, func(sentBytes int) bool { return sentBytes < failureOffset })
		},
		"silent": func(f *fixture, site string) {
			var isSilent atomic.Bool
			ctx := f.Context()
			f.interceptUploads(site, func(sentBytes int) bool {
				isSilent.CompareAndSwap(false, sentBytes > failureOffset)
				if isSilent.Load() {
					<-ctx.Done()
				}
				return ctx.Err() == nil
			})
		},
	}
	for name, injectFailure := range failures {
		// site01 gets a data group, and site04 a parity group.
		for _, site := range []string{"site01", "site04"} {
			t.Run(name+" "+site, func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, 6, 2, 2)
				f.limits.maxPayloadSize = 6 << 20
				f.addFiles(5000, 13<<20, 0, 70_000)
				f.contents["0"][0]++ // the resent group must reproduce the zeroed record
				injectFailure(f, site)
				f.requireSaved("0")
				f.requireSiteUnused(site)
			})
		}
	}
}

func TestSlowStoreIsReplaced(t *testing.T) {
	f := newFixture(t, 5, 2, 4)
	f.addFiles(80 << 20)
	f.interceptUploads("site02", func(int) bool {
		time.Sleep(100 * time.Millisecond) // 4 minutes for the group
		return true
	})
	f.requireSaved()
	f.requireSiteUnused("site02")
}

func TestOnlyStoreIsAwaitedAndRetried(t *testing.T) {
	f := newFixture(t, 4, 2, 4)
	f.addFiles(80 << 20)
	var hasReset atomic.Bool
	f.interceptUploads("site01", func(sentBytes int) bool { return sentBytes < 1<<20 || !hasReset.CompareAndSwap(false, true) })
	// The parity group's store accepts nothing until another has a whole group, which needs the
	// stream to leave the shared pass.
	var otherIsDone atomic.Bool
	f.interceptUploads("site02", func(sentBytes int) bool {
		otherIsDone.CompareAndSwap(false, sentBytes >= 40<<20)
		return true
	})
	ctx := t.Context()
	f.interceptUploads("site04", func(sentBytes int) bool {
		for sentBytes > 0 && !otherIsDone.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return true
	})
	f.requireSaved()
	require.Equal(t, 1, storetest.Query(f.core, func(state *storetest.State) int { return state.ReassignmentCount }))
}

func TestStaleAcknowledgementsAreReplaced(t *testing.T) {
	f := newFixture(t, 6, 2, 2)
	f.addFiles(5<<20, 300)
	f.core.Update(func(state *storetest.State) { state.StaleGroupIndexes = []uint32{1, 3} })
	f.requireSaved()
	require.Equal(t, 2, storetest.Query(f.core, func(state *storetest.State) int { return state.ReassignmentCount }))
}

func TestFileThatChangesBeforeAResendGetsNoSecondCiphertext(t *testing.T) {
	f := newFixture(t, 5, 2, 2)
	f.addFiles(300, 300, 1<<20)
	var readCount atomic.Int32
	f.source = failingSource{f.memory, func(path string, _ uint64) error {
		if path == "1" && readCount.Add(1) > 1 {
			return errcode.New(errcode.Corrupt, "content changed")
		}
		return nil
	}}
	f.core.Update(func(state *storetest.State) { state.StaleGroupIndexes = []uint32{2} })
	f.requireSaved("1")
	require.Equal(t, 1, storetest.Query(f.core, func(state *storetest.State) int { return state.AbortCount }))
}

func TestRefusedPlacementStopsTheJob(t *testing.T) {
	f := newFixture(t, 3, 2, 1)
	f.addFiles(100)
	final, err := f.runJob(t.Context())
	require.Equal(t, errcode.Placement, errcode.Get(err))
	require.Zero(t, final.FileCount)
}

func TestCancellationEndsTheSession(t *testing.T) {
	f := newFixture(t, 4, 2, 2)
	f.limits.maxPayloadSize = 10 << 20
	f.addFiles(60 << 20)
	ctx, cancel := context.WithCancel(t.Context())
	f.source = failingSource{f.memory, func(_ string, blockIndex uint64) error {
		if blockIndex == 70 {
			cancel()
		}
		return ctx.Err()
	}}
	final, err := f.runJob(ctx)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, final.FileCount)
	require.Empty(t, final.Failures)
	f.waitUntil(func(state *storetest.State) bool { return state.EndedSessionCount == 1 })
}

func TestPlansCoverEveryBlockWithinTheLimits(t *testing.T) {
	listError := errors.New("listing failed")
	rapid.Check(t, func(t *rapid.T) {
		limits := stripeLimits{maxPayloadSize: rapid.Uint64Range(blockSize+1000, 20*blockSize).Draw(t, "payload"), maxRecordCount: 5, maxPathBytes: 30, minSplitSize: 3 * blockSize}
		var files []*pb.FileVersion
		for _, size := range rapid.SliceOf(rapid.Uint64Range(0, 40*blockSize)).Draw(t, "sizes") {
			files = append(files, &pb.FileVersion{Size: size, Path: bytes.Repeat([]byte("x"), rapid.IntRange(1, 20).Draw(t, "path"))})
		}
		fileIndex, nextBlock, finalError := 0, uint64(0), error(nil)
		for plan, err := range planStripes(listFiles(files, listError), limits) {
			finalError = err
			if err != nil {
				continue
			}
			require.True(t, len(plan.runs) > 0 && len(plan.runs) <= limits.maxRecordCount && plan.pathBytes <= limits.maxPathBytes && plan.payloadSize <= limits.maxPayloadSize)
			for _, run := range plan.runs {
				require.True(t, run.file.version == files[fileIndex] && run.firstBlock == nextBlock && run.blockCount > 0)
				if nextBlock += run.blockCount; nextBlock == content.GetBlockCount(files[fileIndex].Size) {
					fileIndex, nextBlock = fileIndex+1, 0
				}
			}
		}
		require.Equal(t, len(files), fileIndex)
		require.Equal(t, listError, finalError)
	})
}

func TestEveryFailureIsReportedInBoundedMessages(t *testing.T) {
	counts := &progressTracker{current: &pb.ProtectProgress{}}
	ctx, stop := context.WithCancel(t.Context())
	var reporting sync.WaitGroup
	failureCount, largestCount := 0, 0
	reporting.Go(func() {
		counts.sendReports(ctx, func(report *pb.ProtectProgress) {
			failureCount, largestCount = failureCount+len(report.Failures), max(largestCount, len(report.Failures))
		})
	})
	for range 5*maxFailuresPerReport + 1 {
		counts.addFailure(&pb.FileVersion{}, errors.New("unreadable"))
	}
	stop()
	reporting.Wait()
	require.Equal(t, 5*maxFailuresPerReport+1, failureCount)
	require.LessOrEqual(t, largestCount, maxFailuresPerReport)
}
