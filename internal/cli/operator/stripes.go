package operator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/placement"
)

// retryInterval separates the attempts to resume a broken listing.
const retryInterval = 200 * time.Millisecond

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
	listCommand := &cobra.Command{
		Use:   "list",
		Short: "List the manifests of committed stripes",
		Args:  cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			return runWithClient(environment, func(client pb.DurabilityClient) error {
				return scanStripes(subcommand.Context(), client, environment.Timeout, func(stripe *pb.Stripe) error {
					if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED && !includeReserved {
						return nil
					}
					return printStripe(environment, stripe)
				})
			})
		},
	}
	listCommand.Flags().BoolVar(&includeReserved, "reserved", false, "also list reservations that have not committed")
	return listCommand
}

// scanStripes calls visit for each stripe in the order of IDs. It resumes a broken stream, and fails
// after timeout without a page.
func scanStripes(ctx context.Context, client pb.DurabilityClient, timeout time.Duration, visit func(*pb.Stripe) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errcode.New(errcode.Unavailable, "list stripes: no core answered within %s", timeout)) })
	defer timer.Stop()
	request := &pb.ListStripesRequest{}
	for {
		stream, err := client.ListStripes(ctx, request)
		for err == nil {
			var page *pb.StripePage
			if page, err = stream.Recv(); err != nil {
				break
			}
			timer.Stop() // a blocked standard output is not the core's delay
			for _, stripe := range page.Stripes {
				if err := visit(stripe); err != nil {
					return err
				}
				request = &pb.ListStripesRequest{StartAfter: stripe.Id}
			}
			timer.Reset(timeout)
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errcode.Get(err) != errcode.Unavailable:
			return err
		}
		time.Sleep(retryInterval)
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
		if sites = append(sites, group.Site); group.Unavailable {
			sites[groupIndex] += "(unavailable)"
		}
		for fragmentIndex, fragment := range group.Fragments {
			result.Fragments = append(result.Fragments, fragmentJSON{
				Group: groupIndex, Index: fragmentIndex, Site: group.Site, Disk: fragment.DiskId, Generation: group.Generation,
				Size: geometry.GetFragmentFileSize(), Hash: hex.EncodeToString(fragment.Hash),
			})
		}
	}
	return environment.PrintResult(result, command.EscapeText(fmt.Sprintf("%8d  %-9s  %s  %9s  %s  %s",
		result.ID, result.State, result.Layout, humanize.IBytes(stripe.PayloadSize), stripe.Region, strings.Join(sites, " "))))
}
