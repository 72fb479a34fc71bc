// Package destination writes fetched files beneath an output directory, or one file to a pipe.
//
// A file gets its final name only when it is verified and on the disk, also if several processes
// write to the directory and locks do not work. No write follows a symbolic link or leaves the
// output directory: every directory is opened relative to its parent, and every operation names one
// component of an open directory. An existing entry is replaced only on request. No entry is ever
// accessible to more users than its indexed mode allows.
package destination

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/absolutepath"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/descriptors"
	"github.com/fedstore/fedstore/internal/fetch/mirrorstate"
)

// maxOpenDirectoryCount bounds the idle directories that stay open, at two descriptors each.
var maxOpenDirectoryCount = min(max(descriptors.MaxDirectoryCount, 4), 128)

// Options configure a Root.
type Options struct {
	// Overwrite replaces entries that differ, and corrects modes and mtimes.
	Overwrite bool
	// AppliesUmask clears the bits of the process's umask in every mode.
	AppliesUmask bool
	// RecordsWrites lets a Tree replace and remove what an earlier Tree wrote, for 8 bytes an entry.
	RecordsWrites bool
	// MirroredSource, if set, is what the output directory mirrors. It replaces RecordsWrites.
	MirroredSource *mirrorstate.Source
	// LockTimeout bounds the wait for another process that makes no progress.
	LockTimeout time.Duration
	// Progress is advanced by local reads and syncs.
	Progress *watchdog.Clock
}

// Root is an open output directory. It is safe for concurrent use.
type Root struct {
	// Mirror is nil without Options.MirroredSource.
	Mirror  *Mirror
	options Options
	path    string
	top     *openDirectory
	// wasAbsent and wasEmpty describe the output directory before Open.
	wasAbsent, wasEmpty bool
	// isExclusive is set while the output directory is believed to hold only what the current Tree
	// wrote, so that no path needs to be inspected.
	isExclusive atomic.Bool
	// ignoresLocks is set once the holder of a lock has made no progress for LockTimeout.
	ignoresLocks atomic.Bool
	umask        fs.FileMode
	platform     platformState
	syncer       *syncer
	writeLog     *writeLog
	receipts     receiptLog
	hasTree      bool
	// openPartialCount counts the open partial files of several blocks that are not committed.
	openPartialCount atomic.Int64

	mutex       sync.Mutex
	directories map[*Directory]*openDirectory
}

// Open creates outputDirectory if it is absent, and opens it.
func Open(outputDirectory string, options Options) (*Root, error) {
	r := &Root{options: options, path: outputDirectory, directories: map[*Directory]*openDirectory{}}
	if _, err := os.Stat(outputDirectory); err != nil {
		r.wasAbsent = true
		if err := os.MkdirAll(outputDirectory, 0o777); err != nil {
			return nil, fmt.Errorf("create output directory: %w", err)
		}
	}
	root, err := os.OpenRoot(outputDirectory)
	if err != nil {
		return nil, fmt.Errorf("open output directory: %w", err)
	}
	if r.top, err = newOpenDirectory(root); err != nil {
		return nil, fmt.Errorf("open output directory %q: %w", outputDirectory, err)
	}
	_, err = r.top.handle.Readdirnames(1)
	r.wasEmpty = errors.Is(err, io.EOF)
	if options.AppliesUmask {
		r.umask = getUmask()
	}
	if options.MirroredSource != nil {
		if r.Mirror, err = openMirror(r.top, *options.MirroredSource, false, options.Progress); err != nil {
			r.top.closeDirectory()
			return nil, fmt.Errorf("output directory %q: %w", outputDirectory, err)
		}
	} else {
		dropIntentsOfKilledMirror(r.top, options.Progress)
		if options.RecordsWrites {
			r.writeLog = &writeLog{}
		}
	}
	r.syncer = startSyncer(r.top, r.Mirror, options.Progress)
	return r, nil
}

// Close closes the directories. Every Tree must have been closed. Unless it returns nil, the files
// that were reported as durable may lack their names after a power loss.
func (r *Root) Close() error {
	err := r.syncer.stopSyncer()
	if err == nil && r.syncer.needsFinalSync.Load() {
		r.Mirror.removeSyncMarker()
	}
	err = cmp.Or(err, r.Mirror.closeState())
	for _, open := range r.directories {
		open.closeDirectory()
	}
	_ = r.receipts.file.Close() // It may be nil.
	r.top.closeDirectory()
	return err
}

// openAncestors opens the readable ancestors of the output directory on its file system. This fetch
// or an interrupted one may have created the entries that lead to it.
func (r *Root) openAncestors() (ancestors []*os.File) {
	current, err := absolutepath.ResolvePath(r.path)
	if err == nil {
		current, err = filepath.EvalSymlinks(current)
	}
	for ; err == nil && current != filepath.Dir(current); current = filepath.Dir(current) {
		if info, err := os.Stat(filepath.Dir(current)); err != nil || getDevice(info) != getDevice(r.top.info) {
			break
		}
		if ancestor, err := os.Open(filepath.Dir(current)); err == nil {
			ancestors = append(ancestors, ancestor)
		}
	}
	return ancestors
}

// retainDirectory adds a user to the cached descriptors of directory. If there are none it caches
// and returns opened, which may be nil.
func (r *Root) retainDirectory(directory *Directory, opened *openDirectory) *openDirectory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cached := r.directories[directory]; cached != nil {
		if opened != nil {
			opened.closeDirectory()
		}
		cached.userCount++
		return cached
	}
	if opened == nil {
		return nil
	}
	if len(r.directories) >= maxOpenDirectoryCount {
		for key, cached := range r.directories {
			if cached.userCount == 0 {
				cached.closeDirectory()
				delete(r.directories, key)
			}
		}
	}
	opened.userCount++
	r.directories[directory] = opened
	return opened
}

func (r *Root) releaseDirectory(open *openDirectory) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	open.userCount--
}
