package simulator

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// defaultLoad is the first user's expected traffic, on a small index.
var defaultLoad = indexload.Options{LookupRate: 20_000, ChangeRate: 5_000, AgentCount: 56, FileCount: 56_000}

// maxLargeFileCount is the number of files whose synthetic paths ascend.
const maxLargeFileCount = 1_000_000_000

const indexHelp = `Load a federation with lookups and changes, and check every answer.

With --dir the load comes from all sites of a running simulation. With --profile, and any
--other-profile, it comes from those users' sites. The synthetic agents, collections and projects
stay in the federation, so use one that exists for testing.

Cases:
  load       the open-loop load alone, for --duration
  failover   the same, while the site with the most leaders is destroyed (needs --dir)
  rescan     one publisher sends --large-file-count files under the load; until --duration after
             that, times how soon other changes, grants and revocations are visible at each site;
             with --dir, also measures disk use and a restart
  project    builds, grants, lists and revokes a project of --large-file-count files under the load
  reconnect  all agents reconnect at once under the load
  large      for a --file-count beyond the memory: uniform keys, a restart, and then uniform and
             skewed keys, each for --duration (needs --dir)
  peak       closed loops of lookups and then of batches, each for --duration`

type indexOptions struct {
	load          indexload.Options
	measured      indexload.Case
	directory     string
	otherProfiles []string
}

func newIndexCommand(environment *command.Environment) *cobra.Command {
	options := indexOptions{load: defaultLoad}
	subcommand := &cobra.Command{
		Use: "index", Short: "Load a running federation with lookups and changes", Long: indexHelp, Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			if err := options.validateFlags(subcommand.Flag("profile").Changed); err != nil {
				return err
			}
			load, err := options.prepareLoad(subcommand.Context(), environment)
			if err != nil {
				return err
			}
			defer load.Close()
			result, err := load.RunCase(subcommand.Context(), options.measured)
			if err != nil {
				return err
			}
			return environment.PrintResult(result, result.String())
		},
	}
	flags := subcommand.Flags()
	flags.StringVar(&options.directory, "dir", "", "directory of the simulation")
	flags.StringArrayVar(&options.otherProfiles, "other-profile", nil, "profile of a user at a further site (repeatable)")
	flags.StringVar(&options.measured.Name, "case", "load", "one of "+strings.Join(indexload.GetCaseNames(), ", "))
	flags.IntVar(&options.load.LookupRate, "lookup-rate", options.load.LookupRate, "lookups per second")
	flags.IntVar(&options.load.ChangeRate, "change-rate", options.load.ChangeRate, "changed files per second")
	flags.IntVar(&options.load.AgentCount, "agent-count", options.load.AgentCount, "synthetic publishers")
	flags.IntVar(&options.load.FileCount, "file-count", options.load.FileCount, "files that the publishers hold in all")
	flags.IntVar(&options.measured.LargeFileCount, "large-file-count", 1_000_000, "files of the rescan or of the project")
	command.AddDurationFlag(flags, &options.measured.Duration, "duration", 10*time.Second, "length of the run")
	command.AddDurationFlag(flags, &options.measured.WarmUp, "warm-up", 0, "length of the load before the measurement")
	return subcommand
}

func (o *indexOptions) validateFlags(hasProfileFlag bool) error {
	switch load := o.load; {
	case min(load.LookupRate, load.ChangeRate, load.AgentCount, load.FileCount) < 0 || o.measured.Duration <= 0:
		return errcode.New(errcode.Invalid, "rates and counts must not be negative, and --duration must be positive")
	case o.measured.LargeFileCount < 1 || max(o.measured.LargeFileCount, load.FileCount) > maxLargeFileCount:
		return errcode.New(errcode.Invalid, "--large-file-count is %d and --file-count is %d, expected 1 to %d", o.measured.LargeFileCount, load.FileCount, maxLargeFileCount)
	case !slices.Contains(indexload.GetCaseNames(), o.measured.Name):
		return errcode.New(errcode.Invalid, "--case is %q, expected one of %q", o.measured.Name, indexload.GetCaseNames())
	case o.directory == "" && !hasProfileFlag:
		// The default profile may belong to a federation in production.
		return errcode.New(errcode.Invalid, "the benchmark needs --dir or an explicit --profile")
	case o.directory == "" && (o.measured.Name == "failover" || o.measured.Name == "large"), o.directory != "" && len(o.otherProfiles) > 0:
		return errcode.New(errcode.Invalid, "--case failover and --case large need --dir, and --other-profile excludes it")
	}
	return nil
}

func (o *indexOptions) prepareLoad(ctx context.Context, environment *command.Environment) (*indexload.Load, error) {
	if o.directory == "" {
		return indexload.PrepareProfiles(ctx, append([]string{environment.ProfileDirectory}, o.otherProfiles...), o.load)
	}
	federation, err := sim.Open(o.directory)
	if err != nil {
		return nil, err
	}
	return indexload.Prepare(ctx, federation, o.load)
}
