package agent

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// aliasLookupTimeout bounds the wait for a file system outside the collection, which may be hung.
const aliasLookupTimeout = 5 * time.Second

// overdueAliasLookupCount is the number of lookups that are still blocked after aliasLookupTimeout. No other starts
// meanwhile, since each could block a thread.
var overdueAliasLookupCount atomic.Int64

// skipRootAlias takes a chain that has left the collection at the absolute path, before components. If the chain returns
// through another name of the root, such as a link in its former place, it returns the components that follow that name.
func (r *linkResolver) skipRootAlias(path string, components []string) (remaining []string, isAlias bool) {
	if overdueAliasLookupCount.Load() > 0 {
		return nil, false
	}
	counts := make(chan int, 1)
	go func() { counts <- r.countAliasComponents(path, components) }()
	select {
	case count := <-counts:
		return components[max(count, 0):], count >= 0
	case <-time.After(aliasLookupTimeout):
		overdueAliasLookupCount.Add(1)
		go func() {
			<-counts
			overdueAliasLookupCount.Add(-1)
		}()
		return nil, false
	}
}

// countAliasComponents returns how many of components lead from path to the root, or -1.
func (r *linkResolver) countAliasComponents(path string, components []string) int {
	publishRoots := slices.Clone(r.publishRoots)
	for _, publishRoot := range r.publishRoots {
		// Only a publish root that is reached through a link can hold the root without being a prefix of it.
		if hasOverlappingPath(publishRoots, r.root) {
			break
		}
		if resolved, err := filepath.EvalSymlinks(publishRoot); err == nil {
			publishRoots = append(publishRoots, resolved)
		}
	}
	for count := 0; hasOverlappingPath(publishRoots, filepath.Clean(path)); count++ {
		resolved, err := filepath.EvalSymlinks(path)
		if resolved == r.root {
			return count
		} else if err != nil || count == len(components) {
			break
		}
		path += "/" + components[count]
	}
	return -1
}

// hasOverlappingPath reports whether path is at, above or beneath one of directories.
func hasOverlappingPath(directories []string, path string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool {
		_, isBeneath := dataset.GetRelativePath(filepath.Clean(directory), path)
		_, isAbove := dataset.GetRelativePath(path, filepath.Clean(directory))
		return isBeneath || isAbove
	})
}
