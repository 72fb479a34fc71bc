package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// delayedFileSize identifies the stripes of delayCommit: no sum of fileSizes is expected within
	// maxRecordOverhead above it.
	delayedFileSize   = 11_111
	maxRecordOverhead = 512
	// fragmentPollInterval is below the shortest time from an acknowledgement to its writer.
	fragmentPollInterval = 2 * time.Millisecond
)

// delayCommit protects a new file, and pauses the writer between its upload and its commit. Stores and
// cores keep running, so they hold acknowledged fragments that no committed manifest references.
func (c *campaign) delayCommit(ctx context.Context, random *rand.Rand, event *history.Event) error {
	owner, path := c.delayedPublisher, drawItem(random, archivePaths)
	sites, unlock := c.lockSites([]string{owner.site}, 1)
	defer unlock()
	if len(sites) == 0 {
		return nil
	}
	status, err := c.federation.GetStatus()
	if err = errors.Join(err, owner.editFile(path, false)); err != nil {
		return err
	}
	watcher := newFragmentWatcher(status)
	watcher.findDelayedFragment()

	protectContext, finish := context.WithTimeout(ctx, writeTimeout)
	defer startTasks(protectContext, func(ctx context.Context) {
		defer finish()
		if owner.publishDirectory(ctx) == nil {
			_ = owner.protectFiles(ctx, path) // The history has the outcome.
		}
	})()
	for !watcher.findDelayedFragment() {
		if !sleepFor(protectContext, fragmentPollInterval) {
			return nil
		}
	}
	err = c.federation.PauseTarget(ctx, owner.site+"-agent")
	event.Sites, event.Start = sites, c.recorder.GetTime()
	sleepFor(ctx, drawDuration(random, 1500*time.Millisecond, 7*time.Second))
	err = errors.Join(err, c.federation.ResumeTarget(ctx, owner.site+"-agent"))
	event.End = c.recorder.GetTime()
	<-protectContext.Done()
	return err
}

// fragmentWatcher polls the first disk of every site.
type fragmentWatcher struct {
	directories []string
	// completePaths are the files that earlier polls found complete.
	completePaths map[string]bool
}

func newFragmentWatcher(status sim.Status) *fragmentWatcher {
	watcher := &fragmentWatcher{completePaths: map[string]bool{}}
	for _, site := range status.Sites {
		directories, _ := filepath.Glob(filepath.Join(site.Disks[0].Path, "fragments", "*"))
		watcher.directories = append(watcher.directories, directories...)
	}
	return watcher
}

// findDelayedFragment reports whether a fragment of a file of delayedFileSize was completed since the last call.
func (w *fragmentWatcher) findDelayedFragment() (isFound bool) {
	for _, directory := range w.directories {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			path := filepath.Join(directory, entry.Name())
			if w.completePaths[path] {
				continue
			}
			if file, isIntact := readFragmentHeader(path); isIntact && file.isComplete() {
				w.completePaths[path] = true
				isFound = isFound || (file.payloadSize >= delayedFileSize && file.payloadSize < delayedFileSize+maxRecordOverhead)
			}
		}
	}
	return isFound
}
