package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// getDeviceReadBytes returns the bytes that the process has requested from block devices.
func getDeviceReadBytes(t *testing.T) (readBytes int64) {
	text, err := os.ReadFile("/proc/self/io")
	if err != nil {
		t.Skip(err)
	}
	_, rest, _ := strings.Cut(string(text), "\nread_bytes:")
	_, _ = fmt.Sscan(rest, &readBytes)
	return readBytes
}

// A burst is the device reads between two calls of the file system. A busy hard disk seeks once for each.
func TestLongReadsReachTheDiskInFewBursts(t *testing.T) {
	const fragmentSize, minBurstSize = 16 << 20, 1 << 20
	f := &maintenanceFixture{system: &operationFileSystem{}}
	f.fixture = startFixture(t, func(s *server) func(context.Context) error {
		f.system.FileSystem, s.disks.Files = s.disks.Files, f.system
		return s.runWithoutMaintenance
	})
	f.files.evictsPages.Store(true)
	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	stripe := f.commitStripe(6*fragmentSize, false)
	for name, read := range map[string]func(){
		"fetch": func() { f.readGroup(stripe) },
		"scrub": func() { require.NoError(t, f.scrubDisks()) },
		"rebuild": func() {
			pending := f.updateStripe(stripe.Id, func(state *storetest.State, stripe *pb.Stripe) {
				target := proto.CloneOf(stripe.Groups[0])
				target.Fragments[0].DiskId = state.Reports[testSite].Disks[4].Id
				stripe.PendingGroups = []*pb.GroupPlacement{{Group: target, LogIndex: state.LogIndex, Method: pb.RepairMethod_REPAIR_METHOD_LOCAL}}
			}).PendingGroups[0]
			outcomes := []*pb.RepairOutcome{{StripeId: stripe.Id, LogIndex: pending.LogIndex}}
			require.NoError(t, f.server.executor.ExecuteRepair(t.Context(), nil, false, outcomes))
		},
	} {
		for diskIndex := range 4 {
			file, err := os.Open(f.getFragmentPath(stripe, diskIndex))
			require.NoError(t, err)
			require.NoError(t, errors.Join(pagecache.EvictPages(file), file.Close()))
		}
		startBytes := getDeviceReadBytes(t)
		var lastBytes, burstCount atomic.Int64
		lastBytes.Store(startBytes)
		f.system.startRecording(func(operation) error {
			if readBytes := getDeviceReadBytes(t); lastBytes.Swap(readBytes) != readBytes {
				burstCount.Add(1)
			}
			return nil
		})
		read()
		f.system.startRecording(nil)
		readBytes := lastBytes.Load() - startBytes
		if readBytes < fragmentSize {
			t.Skip("the temporary directory is on no block device")
		}
		t.Logf("%s: %d MiB in %d bursts", name, readBytes>>20, burstCount.Load())
		assert.Greater(t, readBytes/burstCount.Load(), int64(minBurstSize), name)
	}
}
