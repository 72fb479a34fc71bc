package simulator

import (
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/bench/contention"
	"github.com/fedstore/fedstore/internal/dev/bench/latency"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

func newContentionCommand(environment *command.Environment) *cobra.Command {
	var topologyPath string
	options := contention.Options{SharedBytes: 32 << 20, ProtectedBytes: 256 << 20, Seed: uint64(rand.Uint32())}
	subcommand := &cobra.Command{
		Use: "contention", Short: "Measure link use and fairness while many users read and every site protects", Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			ctx := subcommand.Context()
			return withFederation(ctx, environment, topologyPath, false, func(federation *sim.Federation, topology sim.Topology, workDirectory string) error {
				if options.UserCount < 1 || options.Duration <= 0 || len(topology.Sites) < 5 {
					return errcode.New(errcode.Invalid, "expected at least 1 user, a positive duration and 5 sites, not %d, %s and %d", options.UserCount, options.Duration, len(topology.Sites))
				}
				if err := startFederation(ctx, federation, topology, workDirectory); err != nil {
					return err
				}
				result, err := contention.Run(ctx, federation, topology, workDirectory, options)
				if err != nil {
					return err
				}
				return environment.PrintResult(result, result.String())
			})
		},
	}
	flags := subcommand.Flags()
	flags.IntVar(&options.UserCount, "user-count", 100, "number of readers, spread over the sites")
	flags.Var((*command.ByteSize)(&options.SharedBytes), "shared-size", "size of the file that each site shares")
	flags.Var((*command.ByteSize)(&options.ProtectedBytes), "protected-size", "size of the file that each site protects")
	command.AddDurationFlag(flags, &options.Duration, "duration", 15*time.Second, "how long users start new reads")
	flags.StringVar(&topologyPath, "topology", "", "topology file (default: 14 sites)")
	return subcommand
}

func newLatencyCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use: "latency", Short: "Count the round trips of a 4 KiB read from the origin and from fragments", Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			ctx := subcommand.Context()
			return withFederation(ctx, environment, "", false, func(federation *sim.Federation, topology sim.Topology, workDirectory string) error {
				topology.RoundTripMS = new(float64(latency.RoundTrip.Milliseconds()))
				if err := startFederation(ctx, federation, topology, workDirectory); err != nil {
					return err
				}
				result, err := latency.Run(ctx, federation, topology, workDirectory)
				if err != nil {
					return err
				}
				return environment.PrintResult(result, result.String())
			})
		},
	}
}
