package console

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// showUsage has a user's own row and that of their site, or all rows for an administrator.
func showUsage(ctx context.Context, e *exchange) error {
	report, err := pb.NewQuotasClient(e.viewer.Profile.Core).GetUsage(ctx, &pb.Empty{})
	if errcode.IsUnimplemented(err) {
		return errcode.New(errcode.Unavailable, "the release of the core has no usage or quotas; its administrator must upgrade it")
	} else if err != nil {
		return err
	}
	for _, rows := range [][]*pb.UsageRow{report.Users, report.Sites} {
		slices.SortStableFunc(rows, func(a, b *pb.UsageRow) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) })
	}
	return e.renderPage("usage", "Usage", report)
}
