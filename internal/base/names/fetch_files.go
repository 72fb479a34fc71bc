package names

import (
	"regexp"
	"strconv"
	"strings"
)

// MirrorDirectoryName is the directory, directly in the output directory, that holds a mirror's state.
const MirrorDirectoryName = ".fedstore-mirror"

// temporaryNamePattern also matches the partial files of 35c7da3, which have no name hash.
var temporaryNamePattern = regexp.MustCompile(
	`^\.fedstore-(?:([0-9a-f]{16})-[0-9a-f]{16}|[0-9a-f]{24})\.(?:partial|lock)$`)

// ParseTemporaryName recognizes a temporary file of a fetch, and returns the hash of its final name.
func ParseTemporaryName(name string) (nameHash uint64, isTemporary bool) {
	match := temporaryNamePattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	nameHash, _ = strconv.ParseUint(match[1], 16, 64)
	return nameHash, true
}

// IsAlwaysExcluded reports whether no collection indexes, serves or shares the entry at path. Such an entry has the content
// or the names of other files, whose exclusions, regions and removals do not match its path.
func IsAlwaysExcluded(path string, isDirectory bool) bool {
	if strings.Contains(path, ".fedstore-") {
		for name := range strings.SplitSeq(path, "/") {
			if _, isTemporary := ParseTemporaryName(name); isTemporary || name == MirrorDirectoryName {
				return true
			}
		}
	}
	return !isDirectory && isUnlinkedFile(path)
}
