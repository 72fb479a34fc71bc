package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/quantity"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
)

type usageJSON struct {
	Name        string `json:"name"`
	StoredBytes uint64 `json:"stored_bytes"`
	// QuotaBytes is null without a limit.
	QuotaBytes *uint64 `json:"quota_bytes"`
}

func formatQuota(row *pb.UsageRow) string {
	if row.QuotaBytes == nil {
		return "no quota"
	}
	return "a quota of " + humanize.IBytes(*row.QuotaBytes)
}

func requireQuotas(ctx context.Context, s session) error {
	return s.Core.RequireVersion(ctx, version.V4, "usage and quotas")
}

func newUsageCommand(environment *command.Environment) *cobra.Command {
	var grouping string
	usage := newCommand(environment, "usage", "Show the fragment bytes and the quota of each user or site", cobra.NoArgs,
		func(ctx context.Context, s session, _ []string) error {
			if grouping != "user" && grouping != "site" {
				return errcode.New(errcode.Invalid, "--by is %.80q; expected user or site", grouping)
			}
			ctx, cancel := s.WithTimeout(ctx)
			defer cancel()
			if err := requireQuotas(ctx, s); err != nil {
				return err
			}
			report, err := pb.NewQuotasClient(s.Core).GetUsage(ctx, &pb.Empty{})
			rows := report.GetUsers()
			if grouping == "site" {
				rows = report.GetSites()
			}
			slices.SortStableFunc(rows, func(a, b *pb.UsageRow) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) })
			for i := 0; i < len(rows) && err == nil; i++ {
				row := rows[i]
				err = s.PrintResult(usageJSON{row.Name, row.StoredBytes, row.QuotaBytes},
					fmt.Sprintf("%-32s %10s with %s", names.EscapeText(row.Name), humanize.IBytes(row.StoredBytes), formatQuota(row)))
			}
			return err
		})
	usage.Flags().StringVar(&grouping, "by", "user", "`user` or site")
	return usage
}

func parseQuota(text string) (*pb.Quota, error) {
	switch text {
	case "none":
		return &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_UNLIMITED}, nil
	case "share":
		return &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_SHARE}, nil
	}
	size, err := quantity.ParseSize(text)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "SIZE is %.80q; expected a size such as 500GiB, none, or for a site share", text)
	}
	return &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_BYTES, Bytes: size}, nil
}

func newQuotaSetCommand(environment *command.Environment) *cobra.Command {
	summary := "Limit a user of your site or your site, or approve a site's quota; SIZE may be none, or share for a site"
	return newCommand(environment, "set USER|SITE SIZE", summary, cobra.ExactArgs(2), runQuotaSet)
}

func runQuotaSet(ctx context.Context, s session, arguments []string) error {
	quota, err := parseQuota(arguments[1])
	if err != nil {
		return err
	}
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	if err := requireQuotas(ctx, s); err != nil {
		return err
	}
	response, err := pb.NewQuotasClient(s.Core).SetQuota(ctx, &pb.SetQuotaRequest{Name: arguments[0], Quota: quota})
	if errcode.Get(err) == errcode.NotFound && !strings.Contains(arguments[0], "@") {
		return fmt.Errorf("%w; a user is named as NAME@SITE", errcode.FromRPC(err))
	} else if err != nil {
		return err
	}
	row := response.GetRow()
	value := struct {
		usageJSON
		InEffect      bool   `json:"in_effect"`
		ApprovalCount int    `json:"approval_count"`
		RequiredCount uint32 `json:"required_count"`
	}{usageJSON: usageJSON{row.GetName(), row.GetStoredBytes(), row.QuotaBytes}, InEffect: response.IsInEffect}
	text := fmt.Sprintf("%s has %s, and stores %s", row.GetName(), formatQuota(row), humanize.IBytes(row.GetStoredBytes()))
	if !response.IsInEffect && len(response.Approvals) > 0 {
		value.ApprovalCount, value.RequiredCount = len(response.Approvals), response.RequiredApprovalCount
		text = fmt.Sprintf("Approved by %s: %d of the %d sites that must run this command. Until then %s",
			strings.Join(response.Approvals, ", "), value.ApprovalCount, value.RequiredCount, text)
	} else if !response.IsInEffect {
		text = "Approved, but the site has set itself a lower limit: " + text
	}
	return s.PrintResult(value, names.EscapeText(text))
}
