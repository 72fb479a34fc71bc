package client

import (
	"context"
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
)

const scanPollInterval = 200 * time.Millisecond

// confirmName reports whether the grantees of the collection now wait for its agent's scan. The restored index has the
// files that were deleted or excluded since the backup, and a suspension refuses scans.
func (r *restoreReview) confirmName(ctx context.Context, name SuspendedName) (awaitsScan bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.client.options.Timeout)
	defer cancel()
	if r.collections[name.Name].GetHasAgent() && len(name.Grants) > 0 && !name.IsUnpublished {
		err = r.client.profile.Core.RefreshRegistry(ctx)
		awaitsScan = version.Decode(r.client.profile.Trust.GetRegistry().GetFederationVersion()) >= version.V5
	}
	if err == nil {
		_, err = r.core.ConfirmNames(ctx, &pb.ConfirmNamesRequest{HistoryId: r.history.Id, Names: []string{name.Name}, AwaitsScan: awaitsScan})
	}
	if err != nil {
		return false, fmt.Errorf("confirm %q: %w", name.Name, err)
	}
	return awaitsScan, nil
}

// waitForScans returns once the readers of each of collectionNames are served.
func (r *restoreReview) waitForScans(ctx context.Context, collectionNames []string) error {
	for index, name := range collectionNames {
		if err := r.waitForScan(ctx, name); err != nil {
			return errcode.New(errcode.Unavailable, "%q are confirmed, but their readers wait until the agent has scanned them (%v); "+
				"'fedstore publish' shows what delays a scan, and 'fedstore restore confirm NAME --without-agent' serves the "+
				"restored index instead", collectionNames[index:], err)
		}
	}
	return nil
}

func (r *restoreReview) waitForScan(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, r.client.options.Timeout)
	defer cancel()
	for {
		info, err := r.client.catalog.GetName(ctx, &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}, ChecksScan: true})
		if err != nil || !info.AwaitsScan {
			return err
		}
		if err := timing.Sleep(ctx, scanPollInterval); err != nil {
			return err
		}
	}
}
