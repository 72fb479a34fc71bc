package agent

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// pathCheckTimeout keeps a hung mount from delaying the rule of a narrowing, which needs no original.
const pathCheckTimeout = 5 * time.Second

// checkNarrowedPath refuses a target without copies beneath a symbolic link. Its scan would fail, and leave a pending
// rule that restricts every directory to which the link ever leads.
func (a *agent) checkNarrowedPath(ctx context.Context, target *protectTarget) error {
	ancestors := listAncestors([]string{string(target.path)})
	if len(ancestors) == 0 {
		return nil
	}
	linkPaths := make(chan string, 1)
	go func() { linkPaths <- a.findLink(target.collection.Id, ancestors) }()
	var linkPath string
	select {
	case linkPath = <-linkPaths:
	case <-time.After(pathCheckTimeout):
	}
	if linkPath == "" {
		return nil
	}
	policy, isSaved := &regionPolicy{agent: a, collection: target.collection}, false
	if err := policy.scanCopies(ctx, string(target.path), func(*pb.Entry) { isSaved = true }); err != nil || isSaved {
		return err
	}
	return errcode.New(errcode.NotFound, "%q is beneath the symbolic link %q, so nothing was narrowed: "+
		"name the path to which it leads", target.collection.Name+":"+string(target.path), linkPath)
}

// findLink returns the first of paths that can be read as a symbolic link, or "".
func (a *agent) findLink(collectionID uint64, paths []string) string {
	root, err := a.openRoot(collectionID)
	if err != nil {
		return ""
	}
	defer root.Close()
	resolver := linkResolver{job: scan.Job{Root: root}, directories: map[string]bool{}}
	for _, path := range paths {
		if _, text, _ := resolver.readEntry(path); text != nil {
			return path
		}
	}
	return ""
}
