package core

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/node"
)

// newSiteIDWatcher restarts an empty core that has started with siteID once a restore gives its site the ID of another
// admission. No leader would add it under the former one.
func newSiteIDWatcher(runtime *node.Runtime, replica *consensus.Node, siteID uint32) node.Service {
	return func(ctx context.Context) error {
		for ctx.Err() == nil {
			changed := runtime.Trust.GetChangeSignal()
			site := runtime.Trust.GetSite(runtime.Config.Site)
			if site != nil && site.Id != siteID && replica.GetAppliedIndex(raftgroup.Access) == 0 {
				runtime.Logger.Warn("the site has another ID since a restore; restarting", "site_id", site.Id)
				runtime.LeaveHistory()
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		return nil
	}
}
