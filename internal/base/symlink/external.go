package symlink

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// MayBecomeInternal reports whether a new alias of the root could give the link at linkPath another target.
func MayBecomeInternal(linkPath string, target *pb.LinkTarget) bool {
	if target.GetKind() == pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL {
		return true
	}
	return len(target.GetRootAlias()) == 0 && bytes.Contains(target.GetText(), []byte("..")) && DependsOnRoot(linkPath, target)
}

// HasBecomeInternal reports whether current, which may be nil, reaches the root through an alias that indexed lacks.
func HasBecomeInternal(indexed, current *pb.LinkTarget) bool {
	const external = pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL
	return current != nil && current.Kind != external &&
		(indexed.Kind == external || len(indexed.RootAlias) == 0 && len(current.RootAlias) > 0)
}
