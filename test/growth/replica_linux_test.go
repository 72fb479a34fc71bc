package growth

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// replica applies entries to Pebble on the calling thread. It measures that thread's CPU time, which other load changes little.
type replica struct {
	b     *testing.B
	store *raftstore.Store
	entry kv.LogEntry
	// maxCPUTime and maxKeyCount are those of one entry of the current step.
	maxCPUTime  time.Duration
	maxKeyCount int
}

// runAtSizes calls run with a new replica, for a tenth of fullSize and for fullSize.
func runAtSizes(b *testing.B, fullSize int, run func(b *testing.B, r *replica, size int)) {
	for _, size := range []int{fullSize / 10, fullSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				store, err := raftstore.Open(raftstore.Options{
					FS: vfs.Default, Directories: []string{b.TempDir()}, SiteID: 1, CacheBytes: 512 << 20,
					Logger: slog.New(slog.DiscardHandler), Abort: func(err error) { b.Error(err) },
				})
				require.NoError(b, err)
				run(b, &replica{b: b, store: store, entry: kv.LogEntry{Index: 1 << 20, Version: version.Supported}}, size)
				require.NoError(b, store.Close())
			}
		})
	}
}

func (r *replica) getCPUTime() time.Duration {
	var clock unix.Timespec
	require.NoError(r.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock))
	return time.Duration(clock.Nano())
}

func (r *replica) applyEntry(group raftgroup.ID, machine kv.ApplyFunc, command []byte) (result []byte, err error) {
	r.entry.Index, r.entry.TimeNanos, r.entry.Command = r.entry.Index+1, r.entry.TimeNanos+1, command
	meter, startTime := &kvtest.Meter{}, r.getCPUTime()
	err = r.store.UpdateState(group, func(spaces protocol.Spaces) (_ *pb.RaftAppliedState, err error) {
		meter.Writer = spaces.Machine
		result, err = machine(meter, r.entry)
		return &pb.RaftAppliedState{Index: r.entry.Index}, err
	})
	r.maxCPUTime, r.maxKeyCount = max(r.maxCPUTime, r.getCPUTime()-startTime), max(r.maxKeyCount, meter.KeyCount)
	return result, err
}

// writeState commits update as one entry of group.
func (r *replica) writeState(group raftgroup.ID, update func(kv.Writer) error) {
	_, err := r.applyEntry(group, func(tx kv.Writer, _ kv.LogEntry) ([]byte, error) { return nil, update(tx) }, nil)
	require.NoError(r.b, err)
}

func (r *replica) newDriver() *durabilitytest.Driver {
	driver := durabilitytest.NewDriver(r.store.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		return r.applyEntry(raftgroup.Durability, durability.Apply, command)
	})
	require.NoError(r.b, driver.AddSites(7, 4))
	return driver
}

// measureStep reports the CPU time of step, and the time and the keys of its longest entry if it has any.
func (r *replica) measureStep(name string, step func()) {
	r.maxCPUTime, r.maxKeyCount = 0, 0
	startTime := r.getCPUTime()
	step()
	r.b.ReportMetric((r.getCPUTime()-startTime).Seconds()*1000, name+"-total-ms")
	if r.maxKeyCount > 0 {
		r.b.ReportMetric(r.maxCPUTime.Seconds()*1000, name+"-max-ms")
		r.b.ReportMetric(float64(r.maxKeyCount), name+"-max-keys")
	}
}
