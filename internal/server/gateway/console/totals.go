package console

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

// countTimeout lets a count that misses its page continue, so that the core has it for the next one.
const countTimeout = time.Minute

var errStillCounting = errcode.New(errcode.Unavailable, "The files of the directories are still being counted.")

// addTotals counts the directory and those among v.Rows, which options have listed, if that takes at most timeout.
func (v *directoryView) addTotals(ctx context.Context, e *exchange, options client.ListOptions, timeout time.Duration) {
	if v.IncludesDeleted {
		return // The totals are those of the current files.
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	release := e.console.counts.acquireName(waitContext, v.Name)
	if v.IsCounting = release == nil; v.IsCounting {
		return
	}
	var totals *client.Totals
	var counted []entryRow
	rowCount, finished := len(v.Rows), make(chan struct{})
	hasDirectories := slices.ContainsFunc(v.Rows, func(row entryRow) bool { return row.HasEntries })
	// The listing of v.Rows has brought the replica up to date.
	options.Totals, options.Linearizable, options.Version = true, false, new(v.version)
	go func() {
		defer close(finished)
		defer release()
		ctx, cancel := context.WithTimeout(e.console.lifetime, countTimeout)
		defer cancel()
		if result, _, err := e.viewer.GetTotals(ctx, v.Target, client.TotalsOptions{SnapshotID: v.SnapshotID}); err == nil {
			totals = &result
		}
		if hasDirectories {
			counted, _, _ = v.readRows(ctx, e, options, rowCount) // After a failure, the rows have no totals.
		}
	}()
	select {
	case <-finished:
	case <-waitContext.Done():
		v.IsCounting = true
		return
	}
	v.Totals = totals
	totalsByPath := map[string]*client.Totals{}
	for _, row := range counted {
		totalsByPath[row.Path] = row.Totals
	}
	for i := range v.Rows {
		if row := &v.Rows[i]; row.Type == client.TypeDirectory && totalsByPath[row.Path] != nil {
			row.SetTotals(*totalsByPath[row.Path])
		}
	}
}

// countDirectory is GetTotals for a page that cannot do without it. A count that outlasts ctx continues.
func (e *exchange) countDirectory(ctx context.Context, target client.Target) (client.Totals, error) {
	release := e.console.counts.acquireName(ctx, target.Name)
	if release == nil {
		return client.Totals{}, errStillCounting
	}
	var totals client.Totals
	finished := make(chan error, 1)
	go func() {
		defer release()
		ctx, cancel := context.WithTimeout(e.console.lifetime, countTimeout)
		defer cancel()
		var err error
		totals, _, err = e.viewer.GetTotals(ctx, target, client.TotalsOptions{})
		finished <- err
	}()
	select {
	case err := <-finished:
		return totals, err
	case <-ctx.Done():
		return client.Totals{}, errStillCounting
	}
}

// hasOutage reports whether a site or store is known to be down, but not lost.
func hasOutage(ctx context.Context, viewer *web.Client) bool {
	outages, _ := pb.NewStorageMaintenanceClient(viewer.Profile.Core).ListStoreOutages(ctx, &pb.Empty{})
	return len(outages.GetSites()) > 0 || slices.ContainsFunc(viewer.Profile.Trust.GetRegistry().GetSites(), func(site *pb.Site) bool {
		return site.State == pb.SiteState_SITE_STATE_UNREACHABLE || site.State == pb.SiteState_SITE_STATE_AWAY
	})
}
