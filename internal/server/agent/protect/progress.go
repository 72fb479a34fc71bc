package protect

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	reportInterval = 100 * time.Millisecond
	// maxFailuresPerReport keeps a report with the longest paths under gRPC's 4 MiB message limit.
	maxFailuresPerReport = 256
)

// progressTracker accumulates a job's counts. Planned and sent bytes are in payload bytes, and both grow
// by what is sent again.
type progressTracker struct {
	mutex      sync.Mutex
	current    *pb.ProtectProgress
	hasChanged bool
	// logIndex is that of the job's last commit.
	logIndex uint64
}

func (p *progressTracker) updateCounts(change func(*pb.ProtectProgress)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(p.current)
	p.hasChanged = true
}

// reportActivity keeps a client from timing out during work that changes no count.
func (p *progressTracker) reportActivity() { p.updateCounts(func(*pb.ProtectProgress) {}) }

func (p *progressTracker) addFailure(file *pb.FileVersion, err error) {
	p.updateCounts(func(current *pb.ProtectProgress) {
		current.Failures = append(current.Failures, &pb.FileFailure{Path: file.GetPath(), Failure: errcode.ToFailure(err)})
	})
}

// addStripe counts a stripe that the entry at logIndex has committed.
func (p *progressTracker) addStripe(storedBytes, logIndex uint64) {
	p.updateCounts(func(current *pb.ProtectProgress) {
		current.StripeCount++
		current.StoredBytes += storedBytes
		p.advancePositionLocked(logIndex)
	})
}

func (p *progressTracker) advancePositionLocked(logIndex uint64) {
	if logIndex > p.logIndex {
		p.logIndex, p.current.Positions = logIndex, []*pb.Position{{Group: raftgroup.Durability, Index: logIndex}}
	}
}

func (p *progressTracker) getLogIndex() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.logIndex
}

// addRecords counts the files that a committed stripe has completed. items is parallel to plan.runs.
func (p *progressTracker) addRecords(plan *stripePlan, items []*pb.PackItem) {
	p.updateCounts(func(current *pb.ProtectProgress) {
		for index, run := range plan.runs {
			if !items[index].GetAbandoned() && run.markCommitted() {
				countFile(current, run.file.version)
			}
		}
	})
}

// addLinks counts files that the entry at logIndex has saved without an upload.
func (p *progressTracker) addLinks(files []*pb.FileVersion, logIndex uint64) {
	p.updateCounts(func(current *pb.ProtectProgress) {
		p.advancePositionLocked(logIndex)
		for _, file := range files {
			countFile(current, file)
		}
	})
}

func countFile(counts *pb.ProtectProgress, saved *pb.FileVersion) {
	counts.TotalBytes += saved.GetSize()
	if saved.GetType() != pb.EntryType_ENTRY_TYPE_DIRECTORY {
		counts.FileCount++
	}
}

// takeReport returns the counts with the failures and positions that are new, or nil if nothing changed.
func (p *progressTracker) takeReport() *pb.ProtectProgress {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasChanged {
		return nil
	}
	failures := p.current.Failures
	p.current.Failures = nil
	report := proto.CloneOf(p.current)
	count := min(len(failures), maxFailuresPerReport)
	report.Failures, p.current.Failures, p.current.Positions = failures[:count:count], failures[count:], nil
	p.hasChanged = count < len(failures)
	return report
}

// sendReports passes changes to report until ctx ends, and then the final counts.
func (p *progressTracker) sendReports(ctx context.Context, report func(*pb.ProtectProgress)) {
	for range timing.Repeat(ctx, reportInterval) {
		for next := p.takeReport(); next != nil; next = p.takeReport() {
			report(next)
			if len(next.GetFailures()) < maxFailuresPerReport {
				break
			}
		}
	}
	for next := p.takeReport(); next != nil; next = p.takeReport() {
		report(next)
	}
}
