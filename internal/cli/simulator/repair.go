package simulator

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/bench/repair"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// repairOptions are the flags of bench repair.
type repairOptions struct {
	repair.Options
	environment    *command.Environment
	topologyPath   string
	isMetadataOnly bool
}

func newRepairCommand(environment *command.Environment) *cobra.Command {
	options := &repairOptions{environment: environment, Options: repair.Options{StripeBytes: 1 << 20}}
	subcommand := &cobra.Command{
		Use: "repair", Short: "Time the repair of a lost site or of lost disks on a new federation", Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error { return options.runBenchmark(subcommand.Context()) },
	}
	flags := subcommand.Flags()
	flags.StringVar(&options.Loss, "lose", "site", "what is lost: site, two-sites, or disk (one at every site)")
	flags.StringVar(&options.Originals, "originals", "intact",
		"state of the original files: intact, renamed, appended, edited (an eighth of the blocks), changed or deleted")
	flags.BoolVar(&options.IsCompressible, "compressible", false, "save CSV files instead of random bytes")
	flags.IntVar(&options.StripeCount, "stripes", 1400, "number of stripes to save")
	flags.Var((*command.ByteSize)(&options.StripeBytes), "stripe-size", "size of the one file in each stripe")
	flags.IntVar(&options.OwnerCount, "owners", 0, "number of sites that own the data (default: all that survive)")
	flags.IntVar(&options.RepairMbit, "repair-mbit", 10, "fixed repair budget of every site; 0 adapts to the links")
	flags.IntVar(&options.LookupRate, "lookup-rate", 2000, "lookups per second meanwhile")
	flags.StringVar(&options.topologyPath, "topology", "", "topology file (default: 14 sites)")
	flags.BoolVar(&options.isMetadataOnly, "metadata-only", false, "run only the scheduler and one replica, with no fragment bytes; a million stripes take 7 GB of disk")
	return subcommand
}

func (o *repairOptions) runBenchmark(ctx context.Context) (err error) {
	if !slices.Contains(repair.Losses, o.Loss) || !slices.Contains(repair.OriginalStates, o.Originals) {
		return errcode.New(errcode.Invalid, "--lose is %q and --originals is %q; expected one of %q and one of %q", o.Loss, o.Originals, repair.Losses, repair.OriginalStates)
	}
	if o.StripeCount < 1 || o.StripeBytes < 1 || o.RepairMbit < 0 || o.OwnerCount < 0 || o.LookupRate < 0 {
		return errcode.New(errcode.Invalid, "--stripes and --stripe-size must be positive, and --repair-mbit, --owners and --lookup-rate not negative")
	}
	topology, err := sim.LoadTopology(o.topologyPath)
	if err != nil {
		return err
	}
	workDirectory, err := os.MkdirTemp("", "fedstore-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(workDirectory)) }()
	reportEvent := func(event string) { o.environment.PrintMessage("%s", event) }
	if o.isMetadataOnly {
		result, err := repair.RunMetadataOnly(ctx, workDirectory, o.StripeCount, reportEvent)
		if err != nil {
			return err
		}
		return o.environment.PrintResult(result, result.String())
	}

	federation, err := sim.Open(filepath.Join(workDirectory, "sim"))
	if err != nil {
		return err
	}
	federation.Attached = true
	defer func() {
		if stopErr := federation.Stop(context.WithoutCancel(ctx)); errcode.Get(stopErr) != errcode.NotFound {
			err = errors.Join(err, stopErr)
		}
	}()
	if err := startFederation(ctx, federation, topology, workDirectory); err != nil {
		return err
	}
	o.Seed = uint64(rand.Uint32())
	job := repair.Job{Options: o.Options, Federation: federation, WorkDirectory: workDirectory, ReportEvent: reportEvent}
	result, err := job.Run(ctx)
	if err != nil {
		return err
	}
	return o.environment.PrintResult(result, result.String())
}
