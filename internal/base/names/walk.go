package names

import (
	"bytes"
	"iter"
)

// PathCursor reads a set of paths in byte order.
type PathCursor interface {
	// Seek returns the least path that is not less than target. It is valid until the next call.
	Seek(target []byte) (path []byte, found bool)
}

// AppendSuccessor appends the least path greater than path. A path never contains a NUL byte.
func AppendSuccessor(destination, path []byte) []byte {
	return append(append(destination, path...), 1)
}

// AppendSubtreeEnd appends the least path greater than every path beneath the non-empty prefix.
func AppendSubtreeEnd(destination, prefix []byte) []byte {
	return append(append(destination, prefix...), '/'+1)
}

// WalkSubtree yields the paths of cursor that are within prefix and not less than start. The
// cursor is at each path while it is yielded.
func WalkSubtree(cursor PathCursor, prefix, start []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		target := bytes.Clone(prefix)
		if bytes.Compare(start, prefix) > 0 {
			target = append(target[:0], start...)
		}
		for {
			path, found := cursor.Seek(target)
			switch {
			case !found:
				return
			case IsWithin(path, prefix):
				target = AppendSuccessor(target[:0], path)
				if !yield(path) {
					return
				}
			case bytes.HasPrefix(path, prefix) && path[len(prefix)] < '/':
				// Siblings such as "a.txt" sort between "a" and "a/b".
				target = append(append(target[:0], prefix...), '/')
			default:
				return
			}
		}
	}
}

// WalkAncestors yields the prefixes that path is within, from path itself to the empty root.
func WalkAncestors(path []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for ancestor := path; yield(ancestor) && len(ancestor) > 0; {
			ancestor = ancestor[:max(bytes.LastIndexByte(ancestor, '/'), 0)]
		}
	}
}
