package protectjob

import (
	"context"
	"maps"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	// maxChangingPathCount bounds the files of a collection that its protects capture.
	maxChangingPathCount = 1024
	// maxCaptureAttemptCount bounds the scans that a protect repeats for files that have changed.
	maxCaptureAttemptCount = 3
	// maxUnleasedPathBytes bounds the unstable paths of one protect, which each pb.StageScanRequest has.
	maxUnleasedPathBytes = 256 << 10
)

var errFilesChanged = errcode.New(errcode.Unavailable, "files kept changing between their scan and their upload")

var errSavedUnstable = errcode.New(errcode.Corrupt, "it is saved, but unstable: it kept changing, and the agent got no "+
	"lease on it, so its copy may mix several versions")

var errKeptUnstable = errcode.New(errcode.Corrupt, "its durable copy is kept, but unstable, so it may mix several versions: "+
	"once the file has stopped changing, protect it in its collection, and update the project")

// unleasedPaths has the files that have failed in one protect although it tried a lease. Its later stages save them
// without one. changingPaths.mutex guards it.
type unleasedPaths struct {
	paths     map[string]bool
	byteCount int
}

// changingPaths has the files of a collection that have changed during its protects. It is safe for concurrent use.
type changingPaths struct {
	mutex sync.Mutex
	paths map[string]bool
}

// changingFiles is the state of one stage. It implements content.Source with the captured files before the originals.
type changingFiles struct {
	known *changingPaths
	// unleased is nil before federation version 4.
	unleased *unleasedPaths
	captures *scan.Captures
	source   content.Source
	// hasNewPath is set once a file has changed that the next stage would read otherwise. known.mutex guards it.
	hasNewPath bool
}

// beginStage returns the state of a stage that captures the known files.
func (c *changingPaths) beginStage(source content.Source, unleased *unleasedPaths, budget *scan.CaptureBudget) *changingFiles {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var unleasedSet map[string]bool
	if unleased != nil {
		unleasedSet = maps.Clone(unleased.paths)
	}
	captures := scan.NewCaptures(budget, maps.Clone(c.paths), unleasedSet)
	return &changingFiles{known: c, unleased: unleased, captures: captures, source: source}
}

// addPath makes the following stages capture the file at path.
func (f *changingFiles) addPath(path string) {
	c := f.known
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if f.captures.HasPath(path) {
		if u := f.unleased; u != nil && !u.paths[path] && u.byteCount+len(path) <= maxUnleasedPathBytes {
			u.paths[path], u.byteCount, f.hasNewPath = true, u.byteCount+len(path)+4, true
		}
		return
	}
	// Most of a full set has probably stopped changing.
	if c.paths == nil || len(c.paths) >= maxChangingPathCount && !f.hasNewPath {
		c.paths = map[string]bool{}
	}
	if len(c.paths) < maxChangingPathCount {
		c.paths[path], f.hasNewPath = true, true
	}
}

// needsAnotherStage reports whether a stage that captures more files may be complete.
func (f *changingFiles) needsAnotherStage() bool {
	f.known.mutex.Lock()
	defer f.known.mutex.Unlock()
	return f.hasNewPath
}

// OpenFile implements content.Source.
func (f *changingFiles) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	if file.Type == pb.EntryType_ENTRY_TYPE_FILE && len(file.Hash) == content.HashSize {
		if data, isCaptured := f.captures.FindContent(content.Hash(file.Hash)); isCaptured {
			return originals.NewPlainReader(ctx, file, data)
		}
	}
	return f.source.OpenFile(ctx, file)
}
