package dataset

import (
	"slices"
	"strings"
)

// maxRenameCount bounds the renames that a Watcher retains. A directory without an event during that many misses the earlier ones.
const maxRenameCount = 1024

// watchedDirectory has the names of one watch descriptor.
type watchedDirectory struct {
	// path is the argument of AddDirectory.
	path string
	// renamedPath is path after the first renameCount renames of the Watcher.
	renamedPath string
	renameCount int
}

// directoryRename has an empty targetPath until the event for its target.
type directoryRename struct {
	id                     uint32
	sourcePath, targetPath string
}

// renameLog has the last renames of directories. They are applied to a watchedDirectory only at its events, so that a rename need not
// visit all watches.
type renameLog struct {
	renames    []directoryRename
	totalCount int
}

func (l *renameLog) addSource(id uint32, sourcePath string) {
	l.renames = append(l.renames[max(0, len(l.renames)+1-maxRenameCount):], directoryRename{id: id, sourcePath: sourcePath})
	l.totalCount++
}

func (l *renameLog) setTarget(id uint32, targetPath string) {
	for index, rename := range slices.Backward(l.renames) {
		if rename.id == id {
			l.renames[index].targetPath = targetPath
			return
		}
	}
}

// applyRenames updates directory.renamedPath.
func (l *renameLog) applyRenames(directory *watchedDirectory) {
	for _, rename := range l.renames[max(0, len(l.renames)-(l.totalCount-directory.renameCount)):] {
		suffix, hasPrefix := strings.CutPrefix(directory.renamedPath, rename.sourcePath)
		if hasPrefix && rename.targetPath != "" && (suffix == "" || suffix[0] == '/') {
			directory.renamedPath = rename.targetPath + suffix
		}
	}
	directory.renameCount = l.totalCount
}
