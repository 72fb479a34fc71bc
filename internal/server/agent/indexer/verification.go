package indexer

import (
	"context"

	"github.com/fedstore/fedstore/internal/server/agent/changequeue"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// verificationBatchCount amortizes the tick that a scan waits before it reads, 2 s at most.
const verificationBatchCount = 8192

// runVerifications hashes the files that background scans have deferred. It holds no lock while it reads,
// and leaves each hash in the inode index, where the round that follows finds it.
func (m *monitor) runVerifications(ctx context.Context) {
	for {
		select {
		case <-m.verificationRequests:
		case <-ctx.Done():
			return
		}
		lastPath, err := m.verifyBatch(ctx, "")
		for lastPath != "" && err == nil {
			lastPath, err = m.verifyBatch(ctx, lastPath)
		}
		// The next scheduled scan defers the remaining files again.
		if err != nil && ctx.Err() == nil {
			m.reportFailure("", err)
		}
	}
}

// verifyBatch returns the last path of its batch, which is empty if none was left from firstPath on.
func (m *monitor) verifyBatch(ctx context.Context, firstPath string) (string, error) {
	job, release, err := m.prepareUnlockedJob(ctx, scan.ModeVerify, scan.ScopeVerified)
	if err != nil {
		return "", err
	}
	defer release()
	paths, err := job.Cache.GetDeferredPaths(true).TakePaths(firstPath, verificationBatchCount)
	if err != nil || len(paths) == 0 {
		return "", err
	}
	targets := make(map[string]scan.Scope, len(paths))
	for _, path := range paths {
		targets[path] = 0
	}
	job.ByteLimiter, job.QuietPeriod = m.Indexer.hashLimiter, changequeue.QuietPeriod
	return paths[len(paths)-1], scan.ScanPaths(ctx, job, targets)
}
