package indexer

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/state/index"
)

// skippedPaths collects pb.ChangeBatch.skipped_paths. It is safe for concurrent use.
type skippedPaths struct {
	mutex sync.Mutex
	paths map[string]bool
}

// observeJob adds each path that job reports as failed or unstable.
func (s *skippedPaths) observeJob(job *scan.Job) {
	reportFailure, reportUnstable := job.ReportFailure, job.ReportUnstable
	job.ReportFailure = func(path string, err error) {
		if len(path) <= names.MaxPathSize { // No index has had a longer one.
			s.addPath(path)
		}
		reportFailure(path, err)
	}
	job.ReportUnstable = func(path string) {
		s.addPath(path)
		reportUnstable(path)
	}
}

// addPath replaces the deepest paths with their parents while there are too many.
func (s *skippedPaths) addPath(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ancestor := range names.WalkAncestors([]byte(path)) {
		if s.paths[string(ancestor)] {
			return
		}
	}
	if s.paths == nil {
		s.paths = map[string]bool{}
	}
	for s.paths[path] = true; len(s.paths) > index.MaxSkippedPathCount; {
		paths, maxDepth := slices.Collect(maps.Keys(s.paths)), 0
		for _, path := range paths {
			maxDepth = max(maxDepth, strings.Count(path, "/"))
		}
		for _, path := range paths {
			if path != "" && strings.Count(path, "/") == maxDepth {
				delete(s.paths, path)
				parent, _ := dataset.SplitPath(path)
				s.paths[parent] = true
			}
		}
	}
}

func (s *skippedPaths) listPaths() (paths [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(s.paths)) {
		paths = append(paths, []byte(path))
	}
	return paths
}
