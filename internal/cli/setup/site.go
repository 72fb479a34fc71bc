package setup

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statustext"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	bytesPerMegabit = 1e6 / 8
	// maxRepairMegabits is 10 Tbit/s.
	maxRepairMegabits = 10_000_000
	// addressCheckInterval separates the connections to a core that may still be starting.
	addressCheckInterval = time.Second
)

// siteOutput is the JSON form of a site after a change.
type siteOutput struct {
	Name         string    `json:"name"`
	State        string    `json:"state"`
	PledgedBytes uint64    `json:"pledged_bytes"`
	RepairMbit   float64   `json:"repair_mbit,omitzero"`
	AwayStart    time.Time `json:"away_start,omitzero"`
	AwayEnd      time.Time `json:"away_end,omitzero"`
}

type siteClient struct {
	pb.MembershipClient
	admin *profile.Profile
}

// redirectOwnCore uses address for the core of the profile's site, once that core answers there. The cached registry
// may lack every site that has kept its address.
func (c siteClient) redirectOwnCore(ctx context.Context, address string) {
	site := c.admin.Principal.Site
	target := transport.Target{Address: address, Peer: principal.Principal{Site: site, Role: principal.RoleCore}}
	for range timing.Repeat(ctx, addressCheckInterval, timing.Immediately, timing.FixedDelay) {
		if c.admin.Dialer.CheckAddress(ctx, target) == nil {
			c.admin.Dialer.SetRedirect(site, address)
			return
		}
	}
}

// newSiteCommand returns a command that changes the site in its argument and prints the result.
func newSiteCommand(environment *command.Environment, usage, summary string, change func(ctx context.Context, core siteClient, site string) (*pb.SiteRegistry, error)) *cobra.Command {
	return &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			if err := principal.ValidateName("site", arguments[0]); err != nil {
				return err
			}
			registry, err := change(ctx, siteClient{pb.NewMembershipClient(admin.Core), admin}, arguments[0])
			if err != nil {
				return err
			}
			admin.Trust.Update(registry)
			return printSite(environment, membership.FindSite(registry, arguments[0]))
		}),
	}
}

func printSite(environment *command.Environment, site *pb.Site) error {
	output := siteOutput{
		Name: site.GetName(), State: membership.FormatState(site.GetState()), PledgedBytes: site.GetPledgeBytes(),
		RepairMbit: float64(site.GetRepairBytesPerSecond()) / bytesPerMegabit,
	}
	text := fmt.Sprintf("Site %s is %s and pledges %s.", output.Name, output.State, humanize.IBytes(output.PledgedBytes))
	if output.RepairMbit > 0 {
		text += fmt.Sprintf(" Its repair budget is %.0f Mbit/s.", output.RepairMbit)
	}
	if site.GetAwayEndNs() > time.Now().UnixNano() {
		output.AwayStart, output.AwayEnd = time.Unix(0, site.AwayStartNs).UTC(), time.Unix(0, site.AwayEndNs).UTC()
		text += fmt.Sprintf(" Its absence is booked from %s to %s.", output.AwayStart.Format(time.RFC3339), output.AwayEnd.Format(time.RFC3339))
	}
	if settings := statustext.DescribeMaintenance(site.GetMaintenance(), time.Now()); settings != "" {
		text += " Background work: " + settings + "."
	}
	return environment.PrintResult(output, text)
}

func newSiteSetCommand(environment *command.Environment) *cobra.Command {
	var (
		subcommand     *cobra.Command
		pledge         command.ByteSize
		repairMegabits uint64
		linkRate       linkRateFlag
		coreAddress    string
		maintenance    maintenanceFlags
		request        pb.UpdateSiteRequest
	)
	subcommand = newSiteCommand(environment, "set SITE", "Change your site's pledge, link rate or addresses, or pause or limit its background work",
		func(ctx context.Context, core siteClient, site string) (*pb.SiteRegistry, error) {
			update, err := maintenance.getUpdate(subcommand.Flags())
			if err != nil {
				return nil, err
			}
			request.Site, request.Maintenance = site, update
			if subcommand.Flags().Changed("pledge") {
				request.PledgeBytes = proto.Uint64(uint64(pledge))
			}
			if subcommand.Flags().Changed("link-mbit") {
				request.LinkBytesPerSecond = proto.Uint64(uint64(linkRate))
			}
			if subcommand.Flags().Changed("repair-mbit") {
				if repairMegabits > maxRepairMegabits {
					return nil, errcode.New(errcode.Invalid, "--repair-mbit is %d, expected 0 to %d", repairMegabits, maxRepairMegabits)
				}
				request.RepairBytesPerSecond = proto.Uint64(repairMegabits * bytesPerMegabit)
			}
			if subcommand.Flags().Changed("core-address") {
				request.CoreAddress = &coreAddress
				go core.redirectOwnCore(ctx, coreAddress) // A silent address must not delay the refusal.
			}
			return core.UpdateSite(ctx, &request)
		})
	flags := subcommand.Flags()
	flags.Var(&pledge, "pledge", "capacity for other sites' fragments; lowering it moves fragments and never drops them")
	flags.Var(&linkRate, "link-mbit", linkRateUsage)
	flags.Uint64Var(&repairMegabits, "repair-mbit", 0,
		"fixed budget of repair traffic on the site's link, in Mbit/s each way; 0 is the default: 25% to 90% of --link-mbit by its load, else 250")
	flags.StringVar(&coreAddress, "core-address", "",
		"HOST:PORT at which other sites reach the core, which must already answer there")
	flags.StringSliceVar(&request.GatewayAddresses, "gateway-address", nil, "advertise_address of a gateway; replaces the list, whose first entry holds the key share (repeatable)")
	subcommand.MarkFlagsOneRequired(append([]string{"pledge", "link-mbit", "repair-mbit", "core-address", "gateway-address"},
		maintenance.addFlags(subcommand)...)...)
	return subcommand
}

func newAwayCommand(environment *command.Environment) *cobra.Command {
	var duration time.Duration
	var start time.Time
	subcommand := newSiteCommand(environment, "away SITE", "Announce an absence of your site, during which its fragments are not rebuilt",
		func(ctx context.Context, core siteClient, site string) (*pb.SiteRegistry, error) {
			request := &pb.BookAbsenceRequest{Site: site, DurationNs: int64(duration)}
			if !start.IsZero() {
				if request.StartNs = start.UnixNano(); request.StartNs <= 0 || !time.Unix(0, request.StartNs).Equal(start) {
					return nil, errcode.New(errcode.Invalid, "--start is %s, expected a time between 1970 and 2262", command.FormatTime(start))
				}
			}
			return core.BookAbsence(ctx, request)
		})
	command.AddDurationFlag(subcommand.Flags(), &duration, "for", 0, "length of the absence, such as 90m, 48h or 7d")
	subcommand.Flags().Var((*command.Time)(&start), "start", "beginning of the absence (default: now)")
	markRequired(subcommand, "for")
	return subcommand
}

func newResumeCommand(environment *command.Environment) *cobra.Command {
	return newSiteCommand(environment, "resume SITE", "End your site's absence, cancel its leaving, or bring it back after it was declared lost",
		func(ctx context.Context, core siteClient, site string) (*pb.SiteRegistry, error) {
			return core.ResumeSite(ctx, &pb.SiteRequest{Site: site})
		})
}

func newDeclareLostCommand(environment *command.Environment) *cobra.Command {
	return newSiteCommand(environment, "declare-lost SITE", "Skip the grace period of an unreachable site, and rebuild its fragments now",
		func(ctx context.Context, core siteClient, site string) (*pb.SiteRegistry, error) {
			return core.DeclareSiteLost(ctx, &pb.SiteRequest{Site: site})
		})
}
