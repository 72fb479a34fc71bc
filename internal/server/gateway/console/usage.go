package console

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// showUsage has a user's own row and that of their site, or all rows for an administrator.
func showUsage(ctx context.Context, e *exchange) error {
	if err := e.viewer.Profile.Core.RequireVersion(ctx, version.V4, "usage and quotas"); err != nil {
		return err
	}
	report, err := pb.NewQuotasClient(e.viewer.Profile.Core).GetUsage(ctx, &pb.Empty{})
	if err != nil {
		return err
	}
	for _, rows := range [][]*pb.UsageRow{report.Users, report.Sites} {
		slices.SortStableFunc(rows, func(a, b *pb.UsageRow) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) })
	}
	return e.renderPage("usage", "Usage", report)
}
