package scan

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

const (
	// abandonDelay is how long a cancelled task may take to return.
	abandonDelay = time.Second
	// maxAbandonedTaskCount bounds the blocked threads of the process, of which a task may have two for each worker.
	maxAbandonedTaskCount = 16
)

// abandonedTasks holds a token for each abandoned task that has not returned.
var abandonedTasks = make(chan struct{}, maxAbandonedTaskCount)

// Tasks lets a job return after its cancellation while a call to a hung file system is still blocked. The job's
// scans then change no record and report nothing. The zero value is ready.
type Tasks struct {
	running sync.WaitGroup
	// mutex is held for reading during each effect of a scan.
	mutex       sync.RWMutex
	isAbandoned bool
}

// RunTask returns the result of task, or the error of ctx if it abandons task.
func (t *Tasks) RunTask(ctx context.Context, task func() error) error {
	result := make(chan error, 1)
	done := make(chan struct{})
	t.running.Go(func() {
		defer close(done)
		result <- task()
	})
	// Each of these channels enables the next.
	cancelled, overdue, tokens := ctx.Done(), (<-chan time.Time)(nil), (chan struct{})(nil)
	for {
		select {
		case err := <-result:
			return err
		case <-cancelled:
			cancelled, overdue = nil, time.After(abandonDelay)
		case <-overdue:
			tokens = abandonedTasks
		case tokens <- struct{}{}:
			go func() {
				<-done
				<-abandonedTasks
			}()
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.isAbandoned = true
			return ctx.Err()
		}
	}
}

// ReleaseAfterTasks follows the last RunTask. It calls release at once, or when the abandoned tasks have returned.
func (t *Tasks) ReleaseAfterTasks(release func()) {
	if !t.isAbandoned {
		release()
		return
	}
	go func() {
		t.running.Wait()
		release()
	}()
}

// runEffect calls effect unless the job has been abandoned. t may be nil.
func (t *Tasks) runEffect(effect func() error) error {
	if t != nil {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		if t.isAbandoned {
			return context.Canceled
		}
	}
	return effect()
}

// guardReports makes the report functions of job effects.
func guardReports(job Job) Job {
	guarded := job
	report := func(call func()) { _ = job.Tasks.runEffect(func() error { call(); return nil }) }
	guarded.ReportFailure = func(path string, err error) { report(func() { job.ReportFailure(path, err) }) }
	guarded.ReportUnstable = func(path string) { report(func() { job.ReportUnstable(path) }) }
	if job.ReportOmission != nil {
		guarded.ReportOmission = func(path string, kind dataset.OmissionKind) {
			report(func() { job.ReportOmission(path, kind) })
		}
	}
	if job.ReportSkipped != nil {
		guarded.ReportSkipped = func(path string, entryType pb.EntryType) { report(func() { job.ReportSkipped(path, entryType) }) }
	}
	if job.ReportWriter != nil {
		guarded.ReportWriter = func(path string) { report(func() { job.ReportWriter(path) }) }
	}
	return guarded
}
