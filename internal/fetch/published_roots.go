package fetch

import (
	"path/filepath"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// publishedRoots has the directories of the user's own collections in a listing. It compares paths without opening a root,
// whose mount may hang during a restore. It is safe for concurrent use.
type publishedRoots struct {
	mutex sync.Mutex
	paths []string
}

func (p *publishedRoots) addCollections(collections []*pb.Collection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, collection := range collections {
		if root := string(collection.GetRoot()); root != "" && !slices.Contains(p.paths, root) {
			p.paths = append(p.paths, root)
		}
	}
}

// newCopyCheck returns destination.TreeOptions.IsCopy for outputDirectory, which must exist.
func (p *publishedRoots) newCopyCheck(outputDirectory string) func(directoryPath string) bool {
	listOutputPaths := sync.OnceValue(func() []string {
		absolute, _ := filepath.Abs(outputDirectory) // A path that fails is empty, and so within no root.
		resolved, _ := filepath.EvalSymlinks(absolute)
		return []string{absolute, resolved}
	})
	return func(directoryPath string) bool {
		outputPaths := listOutputPaths()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, root := range p.paths {
			for _, outputPath := range outputPaths {
				if relative, err := filepath.Rel(root, filepath.Join(outputPath, directoryPath)); err == nil && filepath.IsLocal(relative) {
					return false
				}
			}
		}
		return true
	}
}
