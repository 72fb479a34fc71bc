package simulator

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/bench/indexload"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/sim"
)

// defaultLoad is the first user's expected traffic, on a small index.
var defaultLoad = indexload.Options{LookupRate: 20_000, ChangeRate: 5_000, AgentCount: 56, FileCount: 56_000}

func newIndexCommand(environment *command.Environment) *cobra.Command {
	options, duration := defaultLoad, 10*time.Second
	subcommand := newSimCommand("index", "Load a running simulation with lookups and changes from all sites", 0, func(ctx context.Context, federation *sim.Federation, _ []string) error {
		if min(options.LookupRate, options.ChangeRate, options.AgentCount, options.FileCount) < 0 || duration <= 0 {
			return errcode.New(errcode.Invalid, "rates and counts must not be negative, and --duration must be positive")
		}
		load, err := indexload.Prepare(ctx, federation, options)
		if err != nil {
			return err
		}
		defer load.Close()
		timer, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		result := load.Run(ctx, timer.Done())
		return environment.PrintResult(result, result.String())
	})
	flags := subcommand.Flags()
	flags.String("dir", "", "directory of the simulation")
	_ = subcommand.MarkFlagRequired("dir")
	flags.IntVar(&options.LookupRate, "lookup-rate", options.LookupRate, "lookups per second")
	flags.IntVar(&options.ChangeRate, "change-rate", options.ChangeRate, "changed files per second")
	flags.IntVar(&options.AgentCount, "agent-count", options.AgentCount, "synthetic publishers")
	flags.IntVar(&options.FileCount, "file-count", options.FileCount, "files that the publishers hold in all")
	flags.DurationVar(&duration, "duration", duration, "length of the run")
	return subcommand
}
