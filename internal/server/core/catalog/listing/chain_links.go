package listing

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// newChainLinkMarker returns a function that sets IsChainLink in the pages of path in one project version.
func newChainLinkMarker(ctx context.Context, r *view.Request, path []byte) func(*view.Resolution, []*pb.Entry) error {
	var rules *sharing.ProjectRules
	return func(resolved *view.Resolution, entries []*pb.Entry) (err error) {
		for _, entry := range entries {
			if entry.File.GetType() != pb.EntryType_ENTRY_TYPE_SYMLINK {
				continue
			}
			if rules == nil {
				if err := linktargets.RequireBackfill(ctx, r, resolved, path); err != nil {
					return err
				}
				if rules, err = sharing.LoadProjectRules(r.Replica.GetReader(raftgroup.Access), resolved.Project); err != nil {
					return err
				}
			}
			entry.IsChainLink = rules.IsChainLink(entry.File.CollectionId, entry.File.Path) ||
				resolved.Withholding.ChainLinks[entry.File.CollectionId][string(entry.File.Path)]
		}
		return nil
	}
}
