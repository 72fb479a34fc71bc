package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
)

const scanPollInterval = 200 * time.Millisecond

// confirmName makes the grantees of a collection wait for its agent's scan, unless options.WithoutAgent is set. The
// restored index has the files that were deleted or excluded since the backup, and a suspension refuses scans.
func (r *restoreReview) confirmName(ctx context.Context, name string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.client.options.Timeout)
	defer cancel()
	request := &pb.ConfirmNamesRequest{HistoryId: r.history.Id, Names: []string{name}}
	if r.options.WithoutAgent {
		err = r.client.profile.Core.RefreshRegistry(ctx)
		if version.Decode(r.client.profile.Trust.GetRegistry().GetFederationVersion()) >= version.V5 {
			request.AwaitsScan = new(bool)
		}
	}
	if err == nil {
		_, err = r.core.ConfirmNames(ctx, request)
	}
	if err != nil {
		return fmt.Errorf("confirm %q: %w", name, err)
	}
	return nil
}

// waitForScans returns once the readers of the selected collections are served, also after an earlier confirmation.
func (r *restoreReview) waitForScans(ctx context.Context, selected []string) error {
	minCount, deadline := math.MaxInt, time.Time{}
	for {
		if _, err := r.readStatus(ctx, selected); err != nil || len(r.unscannedNames) == 0 {
			return err
		}
		if len(r.unscannedNames) < minCount { // The timeout applies to each scan.
			minCount, deadline = len(r.unscannedNames), time.Now().Add(r.client.options.Timeout)
		}
		if time.Now().After(deadline) {
			return errcode.New(errcode.Unavailable, "%q are confirmed, but their readers wait until the agent has scanned them; "+
				"'fedstore publish' shows what delays a scan, and 'fedstore restore confirm NAME --without-agent' serves the "+
				"restored index instead", r.unscannedNames)
		}
		if err := timing.Sleep(ctx, scanPollInterval); err != nil {
			return err
		}
	}
}
