package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/placement"
)

type fragmentJSON struct {
	Group      int    `json:"group"`
	Index      int    `json:"index"`
	Site       string `json:"site"`
	Disk       uint64 `json:"disk,string"`
	Generation uint64 `json:"generation"`
	// Size is that of the fragment's file, with header and checksums.
	Size uint64 `json:"size"`
	Hash string `json:"hash"`
}

type stripeJSON struct {
	ID           uint64         `json:"id"`
	State        string         `json:"state"`
	Region       string         `json:"region"`
	Layout       string         `json:"layout"`
	PayloadBytes uint64         `json:"payload_bytes"`
	Fragments    []fragmentJSON `json:"fragments"`
}

func newStripeListCommand(environment *command.Environment) *cobra.Command {
	var includeReserved bool
	listCommand := newCommand(environment, "list", "List the manifests of committed stripes", cobra.NoArgs, func(ctx context.Context, s session, _ []string) error {
		return s.scanStripes(ctx, 0, func(stripe *pb.Stripe) error {
			if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED && !includeReserved {
				return nil
			}
			return printStripe(environment, stripe)
		})
	})
	listCommand.Flags().BoolVar(&includeReserved, "reserved", false, "also list reservations that have not committed")
	return listCommand
}

// scanStripes calls visit for each stripe above startAfter in the order of IDs, and resumes a broken stream.
func (s session) scanStripes(ctx context.Context, startAfter uint64, visit func(*pb.Stripe) error) error {
	for {
		previous := startAfter
		err := receiveAll(ctx, s.Timeout, func(ctx context.Context) (grpc.ServerStreamingClient[pb.StripePage], error) {
			return pb.NewDurabilityClient(s.Core).ListStripes(ctx, &pb.ListStripesRequest{StartAfter: startAfter})
		}, func(page *pb.StripePage) error {
			for _, stripe := range page.Stripes {
				if err := visit(stripe); err != nil {
					return err
				}
				startAfter = stripe.Id
			}
			return nil
		})
		if errcode.Get(err) != errcode.Unavailable || startAfter == previous {
			return err
		}
	}
}

func printStripe(environment *command.Environment, stripe *pb.Stripe) error {
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return err
	}
	result := stripeJSON{
		ID: stripe.Id, State: strings.ToLower(strings.TrimPrefix(stripe.State.String(), "STRIPE_STATE_")), Region: stripe.Region,
		Layout:       fmt.Sprintf("%d+%d x %d+1", stripe.Layout.DataGroupCount, placement.ParityGroupCount, stripe.Layout.DataFragmentCount),
		PayloadBytes: stripe.PayloadSize,
	}
	var sites []string
	for groupIndex, group := range stripe.Groups {
		sites = append(sites, group.Site)
		if group.Unavailable {
			sites[groupIndex] += "(unavailable)"
		}
		for fragmentIndex, fragment := range group.Fragments {
			result.Fragments = append(result.Fragments, fragmentJSON{
				Group: groupIndex, Index: fragmentIndex, Site: group.Site, Disk: fragment.DiskId, Generation: group.Generation,
				Size: placement.GetFragmentFileSize(stripe, geometry), Hash: hex.EncodeToString(fragment.Hash),
			})
		}
	}
	return environment.PrintResult(result, names.EscapeText(fmt.Sprintf("%8d  %-9s  %s  %9s  %s  %s",
		result.ID, result.State, result.Layout, humanize.IBytes(stripe.PayloadSize), stripe.Region, strings.Join(sites, " "))))
}
