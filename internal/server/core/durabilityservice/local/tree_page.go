package local

import (
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// ScanTreePage visits one page of the paths from start on, until visit declines one, and returns the
// start of the next page.
func ScanTreePage(
	tree *contentstate.TreeReader, start []byte, includesCopies bool, visit func(path []byte) (isAccepted bool, _ error),
) (next []byte, isDone bool, _ error) {
	var path []byte
	for count, maxWork := 0, tree.GetReadWork()+maxPageWorkBytes; count < MaxPagePathCount && tree.GetReadWork() < maxWork; count++ {
		found, hasPath := tree.SeekPath(start, includesCopies)
		if !hasPath {
			return nil, true, nil
		}
		path = append(path[:0], found...)
		if isAccepted, err := visit(path); err != nil || !isAccepted {
			return path, false, err
		}
		start = names.AppendSuccessor(start[:0], path)
	}
	return start, false, nil
}

// MaxPagePathCount bounds the time for which a scan of a tree holds its iterators.
const MaxPagePathCount = 1 << 16

// maxPageWorkBytes does the same for paths with many versions, and bounds the memory of a page. See contentstate.GetKeyWork.
const maxPageWorkBytes = 32 << 20
