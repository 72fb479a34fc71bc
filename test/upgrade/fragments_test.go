package upgrade

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// scanInterval is shorter than the round trips between the upload of a fragment and its earliest deletion.
const scanInterval = 20 * time.Millisecond

// fragmentWatcher records the complete fragment files on all disks, and those that disappear.
type fragmentWatcher struct {
	mutex     sync.Mutex
	diskPaths []string
	// isDeleted has the path of every file that was seen.
	isDeleted map[string]bool
}

func startFragmentWatcher(t *testing.T, f *federation) *fragmentWatcher {
	watcher := &fragmentWatcher{isDeleted: map[string]bool{}}
	for _, site := range f.sites {
		for _, disk := range site.Disks {
			if disk.Holds == sim.HoldsFragments {
				watcher.diskPaths = append(watcher.diskPaths, disk.Path)
			}
		}
	}
	var loop sync.WaitGroup
	loop.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(scanInterval) {
			watcher.scanDisks()
		}
	})
	t.Cleanup(loop.Wait)
	return watcher
}

// scanDisks returns the paths of the files that exist, and of those that have ever been deleted.
func (w *fragmentWatcher) scanDisks() (presentPaths, deletedPaths []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, diskPath := range w.diskPaths {
		// A fragment's name is its stripe ID; a temporary file has a suffix.
		paths, _ := filepath.Glob(filepath.Join(diskPath, "fragments", "*", "*[0-9]"))
		for _, path := range paths {
			if _, isKnown := w.isDeleted[path]; !isKnown && isCompleteFragment(path) {
				w.isDeleted[path] = false
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(w.isDeleted)) {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || w.isDeleted[path] {
			w.isDeleted[path], deletedPaths = true, append(deletedPaths, path)
		} else {
			presentPaths = append(presentPaths, path)
		}
	}
	return presentPaths, deletedPaths
}

func isCompleteFragment(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.LimitReader(file, erasure.HeaderPrefixSize))
	header, err := erasure.ParseHeaderPrefix(prefix)
	return err == nil && header.IsComplete()
}

// forgetFiles drops the records of the paths that have prefix. Files that still exist are found again.
func (w *fragmentWatcher) forgetFiles(prefix string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.isDeleted, func(path string, _ bool) bool { return strings.HasPrefix(path, prefix) })
}

// checkNoDeletion returns an error if a recorded file has disappeared.
func (w *fragmentWatcher) checkNoDeletion() error {
	presentPaths, deletedPaths := w.scanDisks()
	if len(deletedPaths) > 0 {
		return fmt.Errorf("%d of %d fragment files were deleted during the mismatch, such as %s",
			len(deletedPaths), len(deletedPaths)+len(presentPaths), deletedPaths[0])
	}
	return nil
}

// listCreatedFiles returns the fragment files that appear while save runs.
func (w *fragmentWatcher) listCreatedFiles(t *testing.T, save func()) []string {
	previousPaths, _ := w.scanDisks()
	save()
	paths, _ := w.scanDisks()
	paths = subtractNames(paths, previousPaths...)
	require.NotEmpty(t, paths)
	return paths
}

func (w *fragmentWatcher) waitUntilDeleted(t *testing.T, paths []string) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		presentPaths, _ := w.scanDisks()
		for _, path := range paths {
			if slices.Contains(presentPaths, path) {
				return fmt.Errorf("the released fragment %s still exists", path)
			}
		}
		return nil
	})
}
