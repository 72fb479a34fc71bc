package indexer

import (
	"context"
	"errors"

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
		// The next scheduled scan defers the remaining files again.
		if err := m.runVerificationPass(ctx); err != nil && ctx.Err() == nil {
			m.reportFailure("", err)
		}
	}
}

func (m *monitor) runVerificationPass(ctx context.Context) (err error) {
	m.deferredRenames.beginPass()
	for lastPath := ""; ; {
		if lastPath, err = m.verifyBatch(ctx, lastPath); err != nil {
			lastPath = ""
		}
		if m.deferredRenames.removePaths(lastPath) {
			// A round of the root alone confirms the deletions of the old paths.
			err = errors.Join(err, m.queue.AddSuspect(ctx, "", 0))
		}
		if lastPath == "" {
			return err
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
	job.ReportUnstable = func(path string) {
		if m.deferredRenames.hasPath(path) {
			m.addChange(path, changequeue.ScopeRenamed)
		} else {
			m.addChange(path, 0)
		}
	}
	return paths[len(paths)-1], scan.ScanPaths(ctx, job, targets)
}
