package indexer

import (
	"context"
	"errors"
	"sync"

	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

var errLargeFiles = errors.New("the scan has postponed large files")

// LargeFiles has the files that the first scan of a command has postponed. It is safe for concurrent use.
type LargeFiles struct {
	mutex   sync.Mutex
	targets map[string]scan.Scope
}

func (l *LargeFiles) addPath(path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.targets[path] = 0
}

func (l *LargeFiles) isEmpty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.targets) == 0
}

// RunCommand is RunExclusive for a command, whose update sets Update.LargeFiles to its second argument. If that scan meets
// large files, RunCommand hashes them while other updates run, and then calls update again. It returns the bytes hashed so.
func (u *Updater) RunCommand(ctx context.Context, update func(*collections.Epoch, *LargeFiles) error) (hashedBytes uint64, _ error) {
	large := &LargeFiles{targets: map[string]scan.Scope{}}
	err := u.RunExclusive(ctx, func(current *collections.Epoch) error { return update(current, large) })
	if !errors.Is(err, errLargeFiles) {
		return 0, err
	}
	defer u.resumeOpenCommand()
	hashedBytes = u.hashLargeFiles(ctx, large.targets)
	u.InterruptMonitor()
	return hashedBytes, u.RunExclusive(ctx, func(current *collections.Epoch) error { return update(current, nil) })
}

// hashLargeFiles leaves the hashes in the inode index. The next scan reads each file that has failed or changed, and reports it.
func (u *Updater) hashLargeFiles(ctx context.Context, targets map[string]scan.Scope) (hashedBytes uint64) {
	// A background scan gives up at once on a file that grows.
	job := scan.Job{IsBackground: true, Counts: &scan.Counts{}, ReportFailure: func(string, error) {}, ReportUnstable: func(string) {}}
	var release func()
	err := u.RunExclusive(ctx, func(current *collections.Epoch) (err error) {
		job, release, err = u.PrepareJob(ctx, Update{Epoch: current, Collection: u.registry.FindCollection(u.Name), Job: job})
		return err
	})
	if err != nil {
		return 0
	}
	defer release()
	job.Mode, job.Submit = scan.ModeVerify, func(context.Context, []statcache.Change) error { return nil }
	_ = job.Tasks.RunTask(ctx, func() error { return scan.ScanPaths(ctx, job, targets) })
	return job.Counts.HashedBytes.Load()
}
