package locallog

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/node"
)

// NewSpaceMonitor returns a service that checks the disks of log once per interval, and raises the node's warnings.
func NewSpaceMonitor(runtime *node.Runtime, log *mirrorlog.Log, interval time.Duration) node.Service {
	var warnings atomic.Pointer[[]*pb.Warning]
	warnings.Store(new([]*pb.Warning))
	runtime.AddWarnings(func() []*pb.Warning { return *warnings.Load() })
	return func(ctx context.Context) error {
		for range timing.Repeat(ctx, interval, timing.Immediately, timing.FixedDelay) {
			warnings.Store(new(listSpaceWarnings(log.ListUsage())))
		}
		return nil
	}
}

// listSpaceWarnings reports a disk on which the log can grow by less than the reserve, or than half of its size.
func listSpaceWarnings(disks []mirrorlog.Usage) (warnings []*pb.Warning) {
	for _, disk := range disks {
		if disk.FreeBytes >= disk.ReservedBytes+max(disk.ReservedBytes, disk.LogBytes/2) {
			continue
		}
		warnings = append(warnings, &pb.Warning{
			Kind: "metadata_space", IsCritical: disk.FreeBytes < disk.ReservedBytes,
			Message: fmt.Sprintf("%s takes %s, and its metadata disk has %s free; below %s the disk logs no reads, "+
				"and a node without another disk refuses them", disk.Directory, humanize.IBytes(disk.LogBytes),
				humanize.IBytes(disk.FreeBytes), humanize.IBytes(disk.ReservedBytes)),
		})
	}
	return warnings
}
