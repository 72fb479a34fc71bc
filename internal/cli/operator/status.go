package operator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/access/membership"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/pb"
)

type stripeCountsJSON struct {
	Total      uint64 `json:"total"`
	Degraded   uint64 `json:"degraded"`
	Unreadable uint64 `json:"unreadable"`
	Reserved   uint64 `json:"reserved"`
	// ByMargin is indexed by the number of further site losses that a stripe survives.
	ByMargin []uint64 `json:"by_margin"`
}

type siteJSON struct {
	Name            string   `json:"name"`
	State           string   `json:"state"`
	Regions         []string `json:"regions"`
	PledgedBytes    uint64   `json:"pledged_bytes"`
	UsedBytes       uint64   `json:"used_bytes"`
	DiskCount       uint32   `json:"disk_count"`
	FailedDiskCount uint32   `json:"failed_disk_count"`
}

type statusJSON struct {
	AnsweredBy          string            `json:"answered_by"`
	Current             bool              `json:"current"`
	Stripes             stripeCountsJSON  `json:"stripes"`
	Voters              []string          `json:"voters"`
	Leaders             map[string]uint32 `json:"leaders"`
	Sites               []siteJSON        `json:"sites"`
	KeyEpoch            uint64            `json:"key_epoch"`
	KeyThreshold        uint32            `json:"key_threshold"`
	KeyHolders          []string          `json:"key_holders"`
	DurableWritesReady  bool              `json:"durable_writes_ready"`
	DurableWriteRefusal string            `json:"durable_write_refusal,omitempty"`
}

func newStatusCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the health of the core, the sites and the stripes",
		Args:  cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			status, err := getFederationStatus(subcommand.Context(), environment)
			if err != nil {
				return err
			}
			return environment.PrintResult(toStatusJSON(status), formatStatus(status))
		},
	}
}

func toSiteJSON(site *pb.SiteStatus) siteJSON {
	return siteJSON{
		Name: site.Name, State: membership.FormatState(site.State), Regions: site.Regions, PledgedBytes: site.PledgedBytes,
		UsedBytes: site.UsedBytes, DiskCount: site.DiskCount, FailedDiskCount: site.FailedDiskCount,
	}
}

// toStatusJSON has empty lists and objects where status has none, never null.
func toStatusJSON(status *pb.FederationStatus) statusJSON {
	stripes := status.GetStripes()
	result := statusJSON{
		AnsweredBy: status.Site, Current: status.Current,
		Stripes: stripeCountsJSON{
			Total: stripes.GetTotal(), Degraded: stripes.GetDegraded(), Unreadable: stripes.GetUnreadable(),
			Reserved: stripes.GetReserved(), ByMargin: stripes.GetByMargin(),
		},
		Voters: append([]string{}, status.Voters...), Leaders: map[string]uint32{}, Sites: []siteJSON{},
		KeyEpoch: status.KeyEpoch, KeyThreshold: status.KeyThreshold, KeyHolders: append([]string{}, status.KeyHolders...),
		DurableWritesReady: status.DurableWriteRefusal == "", DurableWriteRefusal: status.DurableWriteRefusal,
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
		fmt.Fprintf(&text, "The core of %s cannot reach a majority; this is the last state that it knows.\n\n", command.EscapeText(status.Site))
	}
	stripes := status.GetStripes()
	fmt.Fprintf(&text, "Stripes:        %d saved, %d degraded, %d unreadable, %d reserved\n",
		stripes.GetTotal(), stripes.GetDegraded(), stripes.GetUnreadable(), stripes.GetReserved())
	if margins := stripes.GetByMargin(); len(margins) == 3 && stripes.GetTotal() > 0 {
		fmt.Fprintf(&text, "Margin:         %d survive two more site losses, %d one, %d none\n", margins[2], margins[1], margins[0])
	}
	if status.KeyEpoch == 0 {
		text.WriteString("Federation key: not generated\n")
	} else {
		fmt.Fprintf(&text, "Federation key: epoch %d, any %d of %d sites\n", status.KeyEpoch, status.KeyThreshold, len(status.KeyHolders))
	}
	if status.DurableWriteRefusal == "" {
		text.WriteString("Durable writes: ready\n\n")
	} else {
		fmt.Fprintf(&text, "Durable writes: refused: %s\n\n", command.EscapeText(status.DurableWriteRefusal))
	}
	text.WriteString(formatSites(status))
	return text.String()
}

func formatSites(status *pb.FederationStatus) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SITE\tSTATE\tCORE\tKEY SHARE\tDISKS\tUSED\tPLEDGED\tREGIONS")
	for _, site := range status.Sites {
		var role string
		if slices.Contains(status.Voters, site.Name) {
			role = "voter"
		} else if site.State != pb.SiteState_SITE_STATE_LOST {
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
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", command.EscapeText(site.Name), membership.FormatState(site.State), cmp.Or(role, "-"), keyShare, disks,
			humanize.IBytes(site.UsedBytes), humanize.IBytes(site.PledgedBytes), command.EscapeText(strings.Join(site.Regions, ",")))
	}
	_ = table.Flush() // a strings.Builder does not fail
	return strings.TrimSuffix(text.String(), "\n")
}
