package projects

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/index"
)

// isRetargeted reports whether the published project has other content at the path of link.
func (l *linkChecker) isRetargeted(link *pb.FileVersion) (_ bool, err error) {
	items, err := index.NewItemCursor(l.GetShardReader(l.collection), l.resolved.Project.Id, l.collection.Id, link.Path,
		l.visibility.(stagedVisibility).Visibility)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	hash, err := items.FindHash(link.Path)
	return hash != nil && !bytes.Equal(hash, link.Hash), err
}

// reportDependentLinks names the links that have lost their targets to retargetedLinks. It pins nothing, because the
// request does not name those links, and they may have been pinned without their targets on purpose.
func (l *linkChecker) reportDependentLinks(ctx context.Context) error {
	if len(l.retargetedLinks) == 0 || len(l.refusals) > 0 {
		return nil
	}
	l.checksDependents = true
	if err := l.waitForStage(ctx); err != nil {
		return err
	}
	if err := l.listLinks(ctx, nil); err != nil {
		return err
	}
	return l.checkBatch(ctx)
}

func (l *linkChecker) checkDependentLink(ctx context.Context, link *pb.ResolvedLink) error {
	isRetargeted := func(path []byte) bool { return l.retargetedLinks[string(path)] }
	if kind, _, _ := l.pathRules.GetRule(link.Path); kind == pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK ||
		!isRetargeted(link.Path) && !slices.ContainsFunc(link.Targets, isRetargeted) {
		return nil
	}
	if link.UnresolvedReason != "" {
		l.Progress.AddWarning(l.getProjectPath(link.Path), "the chain of this symbolic link has changed, and %s",
			link.UnresolvedReason)
		return nil
	}
	for _, target := range link.Targets {
		if err := names.ValidatePrefix(target); err != nil {
			return err
		}
		state, err := l.compareTarget(ctx, target)
		if err != nil {
			return err
		}
		if state != targetComplete {
			l.Progress.AddWarning(l.getProjectPath(link.Path), "this symbolic link now leads to %q, which the project "+
				"lacks or has in another version: add the link again with --links content", l.getProjectPath(target))
			break
		}
	}
	return nil
}
