package symlink

import (
	"errors"
	"path"
	"strings"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// DependsOnRoot reports whether the link at linkPath is absolute or leads above the root, so that a copy of it does not
// lead to the copy of its target.
func DependsOnRoot(linkPath string, target *pb.LinkTarget) bool {
	end := path.Join(path.Dir(linkPath), string(target.GetText()))
	return target.GetKind() != pb.LinkTargetKind_LINK_TARGET_KIND_RELATIVE || end == ".." || strings.HasPrefix(end, "../")
}

// ToMessage encodes c, which is the result of ResolveLink for linkPath and target.
func (c *Chain) ToMessage(linkPath string, target *pb.LinkTarget) *pb.ResolvedLink {
	message := &pb.ResolvedLink{
		Path: []byte(linkPath), Hash: target.GetHash(), IsExternal: DependsOnRoot(linkPath, target),
		Targets: convertPaths(c.ListTargets()), TraversedDirectories: convertPaths(c.TraversedDirectories),
	}
	if c.Err != nil {
		message.UnresolvedReason = c.Err.Error()
	}
	if errors.Is(c.Err, ErrDangling) {
		message.AbsentTarget = []byte(c.GetPresumedEnd())
	}
	return message
}

func convertPaths(paths []string) (converted [][]byte) {
	for _, text := range paths {
		converted = append(converted, []byte(text))
	}
	return converted
}
