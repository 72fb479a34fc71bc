package indexer

import "sync"

// deferredRenames has the new paths of renamed files that wait for a verification. Their old paths may have left the index, so
// deletions stay open meanwhile. It is safe for concurrent use.
type deferredRenames struct {
	mutex sync.Mutex
	// next has the paths that were added since the running pass of verifications began, and current those that it has yet to hash.
	next, current map[string]bool
}

// addPaths precedes a request for a pass.
func (d *deferredRenames) addPaths(paths []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.next == nil {
		d.next = map[string]bool{}
	}
	for _, path := range paths {
		d.next[path] = true
	}
}

func (d *deferredRenames) hasPaths() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.next)+len(d.current) > 0
}

func (d *deferredRenames) hasPath(path string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.next[path] || d.current[path]
}

func (d *deferredRenames) beginPass() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.next, d.current = nil, d.next
}

// removePaths follows each batch of a pass, with its last path, and the pass with "". It reports whether the pass had such a path.
func (d *deferredRenames) removePaths(lastPath string) (hasRemoved bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for path := range d.current {
		if lastPath == "" || path <= lastPath {
			delete(d.current, path)
			hasRemoved = true
		}
	}
	return hasRemoved
}
