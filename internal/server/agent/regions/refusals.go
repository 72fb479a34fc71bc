package regions

import (
	"cmp"
	"iter"
	"sync"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// regionRefusals holds the subtrees that need a region rule which the core has refused. A protect uploads none of
// their files, and their existing copies stay. It is safe for concurrent use.
type regionRefusals struct {
	mutex       sync.Mutex
	errorByPath map[string]error
}

// addRefusal reports whether path had none.
func (r *regionRefusals) addRefusal(path string, err error) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.errorByPath[path] != nil {
		return false
	}
	if r.errorByPath == nil {
		r.errorByPath = map[string]error{}
	}
	r.errorByPath[path] = err
	return true
}

func (r *regionRefusals) isEmpty() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.errorByPath) == 0
}

// findRefusal returns the error of a subtree that contains path, or nil.
func (r *regionRefusals) findRefusal(path []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for ancestor := range names.WalkAncestors(path) {
		if err := r.errorByPath[string(ancestor)]; err != nil {
			return err
		}
	}
	return nil
}

// OmitRefusedFiles passes the files within p.refusals, and the possible targets of unreadable links, to reportFailure instead
// of yielding them. Directories stay, because a snapshot needs them for the existing copies.
func (p *Policy) OmitRefusedFiles(
	files iter.Seq2[*pb.FileVersion, error], reportFailure func(path string, err error),
) iter.Seq2[*pb.FileVersion, error] {
	return func(yield func(*pb.FileVersion, error) bool) {
		for file, err := range files {
			if err == nil {
				err = p.loadRules()
			}
			if refusal := cmp.Or(p.refusals.findRefusal(file.GetPath()), p.findPossibleLink(file.GetPath())); err == nil && refusal != nil && !file.Type.IsDirectory() {
				reportFailure(string(file.Path), refusal)
			} else if !yield(file, err) {
				return
			}
		}
	}
}
