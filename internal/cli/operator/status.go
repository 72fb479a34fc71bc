package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statustext"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

type stripeCountsJSON struct {
	Total      uint64 `json:"total"`
	Degraded   uint64 `json:"degraded"`
	Unreadable uint64 `json:"unreadable"`
	Reserved   uint64 `json:"reserved"`
	// Unconfirmed stripes have a group that gives no margin until its store has reconciled a disk.
	Unconfirmed uint64 `json:"unconfirmed"`
	// ByMargin is indexed by the number of further site losses that a stripe survives.
	ByMargin []uint64 `json:"by_margin"`
	// Estimated counts are the worst possible, until the first count after a failure has ended.
	Estimated  bool    `json:"estimated"`
	AgeSeconds float64 `json:"age_seconds"`
}

type siteJSON struct {
	Name            string   `json:"name"`
	State           string   `json:"state"`
	Regions         []string `json:"regions"`
	PledgedBytes    uint64   `json:"pledged_bytes"`
	UsedBytes       uint64   `json:"used_bytes"`
	UsableBytes     uint64   `json:"usable_bytes"`
	DiskCount       uint32   `json:"disk_count"`
	FailedDiskCount uint32   `json:"failed_disk_count"`
	RepairMbit      float64  `json:"repair_mbit"`
	LinkMbit        float64  `json:"link_mbit"`
	backgroundJSON
	// Release and SupportedVersion are those of the site's core, and empty and 0 if unknown.
	Release          string `json:"release"`
	SupportedVersion uint32 `json:"supported_version"`
	// Maintenance has the stores that answer.
	Maintenance []maintenanceJSON `json:"maintenance"`
	// BackupAgeSeconds is that of the core's newest own backup, and null if there is none or it is unknown.
	BackupAgeSeconds *float64 `json:"backup_age_seconds"`
}

type warningJSON struct {
	Kind     string `json:"kind"`
	Node     string `json:"node"`
	Critical bool   `json:"critical"`
	Message  string `json:"message"`
}

type mismatchJSON struct {
	Site  string `json:"site"`
	Group string `json:"group"`
	Index uint64 `json:"index"`
}

type repairJSON struct {
	PendingGroupCount  uint64 `json:"pending_group_count"`
	RemainingBytes     uint64 `json:"remaining_bytes"`
	RepairedGroupCount uint64 `json:"repaired_group_count"`
	RepairedBytes      uint64 `json:"repaired_bytes"`
	BytesPerSecond     uint64 `json:"bytes_per_second"`
	RebalancingBytes   uint64 `json:"rebalancing_bytes"`
	// EstimatedEnd is absent while nothing remains or nothing moves.
	EstimatedEnd string `json:"estimated_end,omitempty"`
}

type statusJSON struct {
	AnsweredBy          string               `json:"answered_by"`
	Current             bool                 `json:"current"`
	Stripes             stripeCountsJSON     `json:"stripes"`
	Repair              repairJSON           `json:"repair"`
	Voters              []string             `json:"voters"`
	Leaders             map[string]uint32    `json:"leaders"`
	Sites               []siteJSON           `json:"sites"`
	KeyEpoch            uint64               `json:"key_epoch"`
	KeyThreshold        uint32               `json:"key_threshold"`
	KeyHolders          []string             `json:"key_holders"`
	Keys                []keyJSON            `json:"keys"`
	DurableWritesReady  bool                 `json:"durable_writes_ready"`
	DurableWriteRefusal string               `json:"durable_write_refusal,omitempty"`
	FederationVersion   uint32               `json:"federation_version"`
	UpgradeBlockers     []string             `json:"upgrade_blockers"`
	Mismatches          []mismatchJSON       `json:"mismatches"`
	Warnings            []warningJSON        `json:"warnings"`
	PendingDeletions    pendingDeletionsJSON `json:"pending_deletions"`
	Compaction          compactionJSON       `json:"compaction"`
	// Restore is null if the metadata has never been restored.
	Restore *restoreJSON `json:"restore"`
}

func newStatusCommand(environment *command.Environment) *cobra.Command {
	return newCommand(environment, "status", "Show the health of the core, the sites and the stripes", cobra.NoArgs, func(ctx context.Context, s session, _ []string) error {
		status, err := s.getStatus(ctx)
		if err != nil {
			return err
		}
		return s.PrintResult(toStatusJSON(status), formatStatus(status))
	})
}

func toSiteJSON(site *pb.SiteStatus) siteJSON {
	return siteJSON{
		Name: site.Name, State: membership.FormatState(site.State), Regions: site.Regions, PledgedBytes: site.PledgedBytes,
		UsedBytes: site.UsedBytes, UsableBytes: site.UsableBytes, DiskCount: site.DiskCount, FailedDiskCount: site.FailedDiskCount,
		RepairMbit: float64(site.RepairBytesPerSecond) * 8 / 1e6, LinkMbit: float64(site.LinkBytesPerSecond) * 8 / 1e6,
		backgroundJSON: toBackgroundJSON(site),
		Release:        site.Release, SupportedVersion: site.SupportedVersion,
		Maintenance:      toMaintenanceJSON(site.Maintenance),
		BackupAgeSeconds: getBackupAgeSeconds(site),
	}
}

func getBackupAgeSeconds(site *pb.SiteStatus) *float64 {
	if site.BackupTimeNs == 0 {
		return nil
	}
	return new(time.Since(time.Unix(0, site.BackupTimeNs)).Round(time.Second).Seconds())
}

func formatBackupAge(site *pb.SiteStatus) string {
	if site.BackupTimeNs == 0 {
		return "-"
	}
	return humanize.Time(time.Unix(0, site.BackupTimeNs))
}

func toRepairJSON(repair *pb.RepairStatus) repairJSON {
	result := repairJSON{
		PendingGroupCount: repair.GetPendingGroupCount(), RemainingBytes: repair.GetRemainingBytes(),
		RepairedGroupCount: repair.GetRepairedGroupCount(), RepairedBytes: repair.GetRepairedBytes(), BytesPerSecond: repair.GetBytesPerSecond(),
	}
	result.EstimatedEnd, result.RebalancingBytes = statustext.EstimateRepairEnd(repair), repair.GetRebalancingBytes()
	return result
}

// toStatusJSON has empty lists and objects where status has none, never null.
func toStatusJSON(status *pb.FederationStatus) statusJSON {
	stripes := status.GetStripes()
	result := statusJSON{
		AnsweredBy: status.Site, Current: status.Current, Repair: toRepairJSON(status.Repair),
		Stripes: stripeCountsJSON{
			Total: stripes.GetTotal(), Degraded: stripes.GetDegraded(), Unreadable: stripes.GetUnreadable(),
			Reserved: stripes.GetReserved(), Unconfirmed: stripes.GetUnconfirmed(), ByMargin: stripes.GetByMargin(),
			Estimated: stripes.GetIsEstimate(), AgeSeconds: time.Duration(stripes.GetAgeNs()).Seconds(),
		},
		Voters: append([]string{}, status.Voters...), Leaders: map[string]uint32{}, Sites: []siteJSON{},
		KeyEpoch: status.KeyEpoch, KeyThreshold: status.KeyThreshold, KeyHolders: append([]string{}, status.KeyHolders...),
		Keys:               toKeysJSON(status.Keys),
		DurableWritesReady: status.DurableWriteRefusal == "", DurableWriteRefusal: status.DurableWriteRefusal,
		FederationVersion: version.Decode(status.FederationVersion), UpgradeBlockers: append([]string{}, status.UpgradeBlockers...),
		Mismatches: []mismatchJSON{}, Warnings: []warningJSON{}, PendingDeletions: toPendingDeletionsJSON(status.PendingDeletions),
		Restore: toRestoreJSON(status), Compaction: toCompactionJSON(status.Compaction),
	}
	for _, warning := range status.Warnings {
		result.Warnings = append(result.Warnings, warningJSON{warning.Kind, warning.Node, warning.IsCritical, warning.Message})
	}
	for _, mismatch := range status.Mismatches {
		result.Mismatches = append(result.Mismatches, mismatchJSON{mismatch.Site, raftgroup.Format(mismatch.Group), mismatch.Index})
	}
	if status.Leaders != nil {
		result.Leaders = status.Leaders
	}
	for _, site := range status.Sites {
		result.Sites = append(result.Sites, toSiteJSON(site))
	}
	return result
}

func formatStatus(status *pb.FederationStatus) string {
	var text strings.Builder
	if !status.Current {
		text.WriteString(statustext.FormatStaleWarning(status) + "\n\n")
	}
	if len(status.Mismatches) > 0 {
		fmt.Fprintf(&text, "REPLICAS HAVE DIVERGED. These differ from the core of %s: %s.\n"+
			"No fragment is deleted until they agree; see \"Replicas have diverged\" in the runbooks.\n\n",
			names.EscapeText(status.Site), names.EscapeText(consensus.FormatMismatches(status.Mismatches)))
	}
	text.WriteString(formatWarnings(status.Warnings))
	fmt.Fprintf(&text, "Version:        %d\n", version.Decode(status.FederationVersion))
	for _, blocker := range status.UpgradeBlockers {
		fmt.Fprintf(&text, "                upgrade pending: %s\n", names.EscapeText(blocker))
	}
	stripes := status.GetStripes()
	fmt.Fprintf(&text, "Stripes:        %d saved, %d degraded, %d unreadable, %d reserved%s\n",
		stripes.GetTotal(), stripes.GetDegraded(), stripes.GetUnreadable(), stripes.GetReserved(), statustext.DescribeCountAge(stripes))
	if count := stripes.GetUnconfirmed(); count > 0 {
		fmt.Fprintf(&text, "Unconfirmed:    %s\n", statustext.DescribeUnconfirmed(count))
	}
	if margins := stripes.GetByMargin(); len(margins) == 3 && stripes.GetTotal() > 0 {
		fmt.Fprintf(&text, "Margin:         %d survive two more site losses, %d one, %d none\n", margins[2], margins[1], margins[0])
	}
	if repair := statustext.DescribeRepair(status); repair != "" {
		fmt.Fprintf(&text, "Repair:         %s\n", repair)
	}
	text.WriteString(formatMaintenance(status.Sites))
	text.WriteString(formatBackground(status))
	text.WriteString(formatPreserved(status))
	text.WriteString(formatPendingDeletions(status.PendingDeletions))
	text.WriteString(formatCompaction(status.Compaction))
	if status.KeyEpoch == 0 {
		text.WriteString("Federation key: not generated\n")
	} else {
		fmt.Fprintf(&text, "Federation key: epoch %d, any %d of %d sites\n", status.KeyEpoch, status.KeyThreshold, len(status.KeyHolders))
		text.WriteString(formatKeys(status.Keys))
	}
	if status.DurableWriteRefusal == "" {
		text.WriteString("Durable writes: ready\n\n")
	} else {
		fmt.Fprintf(&text, "Durable writes: refused: %s\n\n", names.EscapeText(status.DurableWriteRefusal))
	}
	text.WriteString(formatSites(status))
	return text.String()
}

func formatSites(status *pb.FederationStatus) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SITE\tSTATE\tCORE\tKEY SHARE\tDISKS\tUSED\tPLEDGED\tREGIONS\tBACKUP\tRELEASE")
	for _, site := range status.Sites {
		var role string
		switch {
		case slices.Contains(status.Voters, site.Name):
			role = "voter"
		case len(status.Voters) == 0: // The answering core has not yet received every group.
			role = "unknown"
		case site.State != pb.SiteState_SITE_STATE_LOST:
			role = "learner"
		}
		if groupCount := status.Leaders[site.Name]; groupCount > 0 {
			role += fmt.Sprintf(", leads %d", groupCount)
		}
		keyShare, disks := "no", fmt.Sprint(site.DiskCount)
		if slices.Contains(status.KeyHolders, site.Name) {
			keyShare = "yes"
		}
		if site.FailedDiskCount > 0 {
			disks += fmt.Sprintf(" (+%d failed)", site.FailedDiskCount)
		}
		pledge := humanize.IBytes(site.PledgedBytes)
		if site.UsableBytes > 0 && site.UsableBytes < site.PledgedBytes {
			pledge += fmt.Sprintf(" (%s usable)", humanize.IBytes(site.UsableBytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", names.EscapeText(site.Name), membership.FormatState(site.State), cmp.Or(role, "-"), keyShare, disks,
			humanize.IBytes(site.UsedBytes), pledge, names.EscapeText(strings.Join(site.Regions, ",")),
			formatBackupAge(site), names.EscapeText(formatRelease(site, status.FederationVersion)))
	}
	_ = table.Flush() // a strings.Builder does not fail
	return strings.TrimSuffix(text.String(), "\n")
}

func formatRelease(site *pb.SiteStatus, activeVersion uint32) string {
	switch {
	case site.SupportedVersion == 0:
		return "-"
	case site.SupportedVersion < activeVersion:
		return fmt.Sprintf("version %d, must upgrade", site.SupportedVersion)
	default:
		return strings.TrimSpace(fmt.Sprintf("%s (version %d)", site.Release, site.SupportedVersion))
	}
}

// formatWarnings puts the critical ones first.
func formatWarnings(warnings []*pb.Warning) string {
	lines := statustext.ListWarnings(warnings)
	if len(lines) == 0 {
		return ""
	}
	return strings.Join(lines, "\n") + "\n\n"
}
