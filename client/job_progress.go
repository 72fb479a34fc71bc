package client

import (
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxJobRestartCount is the number of attempts in a row whose repetition of an upload counts as progress.
const maxJobRestartCount = 1

// jobProgress measures the time without progress in the reports of one run. Every attempt changes its work count, and may
// send the same bytes again.
type jobProgress struct {
	workCount uint64
	// highest has the greatest sent bytes and file count of the run, and baseline those that a report must exceed.
	highest, baseline [2]uint64
	// restartCount counts the decreases since a count last exceeded highest.
	restartCount int
	// idleTime has passed since any work. stalledTime sums up the time of stalled or failed attempts since the last upload.
	idleTime, stalledTime time.Duration
}

// recordReport takes the result so far, which may be nil, interval after the previous call. It returns the time without progress.
func (p *jobProgress) recordReport(result *pb.JobResult, interval time.Duration) time.Duration {
	progress := result.GetProgress()
	if p.idleTime += interval; result.GetError() != nil || progress.GetStallReason() != "" {
		p.stalledTime += interval
	}
	if progress.GetWorkCount() != p.workCount {
		p.workCount, p.idleTime = progress.GetWorkCount(), 0
	}
	counts, hasDecreased := [2]uint64{progress.GetSentBytes(), progress.GetFileCount()}, false
	for i, count := range counts {
		if hasDecreased = hasDecreased || count < p.baseline[i]; count > p.baseline[i] {
			p.idleTime, p.stalledTime = 0, 0
		}
		if count > p.highest[i] {
			p.highest[i], p.restartCount = count, 0
		}
	}
	if hasDecreased {
		p.restartCount++
	}
	if p.baseline = counts; p.restartCount > maxJobRestartCount {
		p.baseline = p.highest
	}
	return max(p.idleTime, p.stalledTime)
}
