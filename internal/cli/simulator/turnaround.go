package simulator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/bench/turnaround"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// mainJobOptions are the flags of demo and bench turnaround.
type mainJobOptions struct {
	environment    *command.Environment
	dataDirectory  string
	shapeName      string
	largeBytes     command.ByteSize
	smallFileCount uint
	seed           uint64
	topologyPath   string
	executablePath string
	keep           bool
	withLoad       bool
	failureName    string
	failSilently   bool
	hasSecondRound bool
}

func newMainJobCommand(options *mainJobOptions, name, summary string) *cobra.Command {
	subcommand := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			ctx := subcommand.Context()
			return withFederation(ctx, options.environment, options.topologyPath, options.keep, func(federation *sim.Federation, topology sim.Topology, workDirectory string) error {
				return options.runMainJob(ctx, federation, topology, workDirectory)
			})
		},
	}
	subcommand.Flags().StringVar(&options.dataDirectory, "data", "", "use this directory, which is only read, as the dataset")
	subcommand.Flags().BoolVar(&options.keep, "keep", false, "leave the federation running and keep its files")
	return subcommand
}

func newDemoCommand(environment *command.Environment) *cobra.Command {
	options := &mainJobOptions{environment: environment, shapeName: "sample"}
	return newMainJobCommand(options, "demo", "Start 14 sites, run the main job and verify every byte")
}

func newTurnaroundCommand(environment *command.Environment) *cobra.Command {
	options := &mainJobOptions{environment: environment}
	subcommand := newMainJobCommand(options, "turnaround", "Time publish, grant, protect, fetch and restore on a new federation")
	flags := subcommand.Flags()
	flags.StringVar(&options.shapeName, "shape", "large", fmt.Sprintf("generated dataset, one of %v", dataset.GetShapeNames()))
	flags.Var(&options.largeBytes, "size", "total size of the shape's large files")
	flags.UintVar(&options.smallFileCount, "file-count", 0, "number of the shape's small files")
	flags.Uint64Var(&options.seed, "seed", 0, "seed of the dataset and of the wiped disks (default: random)")
	flags.StringVar(&options.topologyPath, "topology", "", "topology file (default: 14 sites)")
	flags.StringVar(&options.executablePath, "binary", "", "run this older binary instead, with a syncfs after each fetch")
	flags.BoolVar(&options.withLoad, "load", false, "run 20,000 lookups/s and 5 s bursts of 5,000 changes/s meanwhile")
	flags.StringVar(&options.failureName, "fail", "", "kill a site in mid-transfer, as `PHASE:ROLE`: protect:holder, protect:leader, fetch:leader, fetch:origin, restore:holder or restore:leader")
	flags.BoolVar(&options.hasSecondRound, "second-round", true,
		"protect and restore again after 1% of churn; never with --data, --binary or --fail")
	flags.BoolVar(&options.failSilently, "fail-silently", false, "suspend that site instead, so that its connections stay open")
	return subcommand
}

// prepareDataset returns the absolute path of --data, or of a dataset generated in workDirectory.
func (o *mainJobOptions) prepareDataset(ctx context.Context, workDirectory string) (string, error) {
	if o.dataDirectory != "" {
		path, err := filepath.EvalSymlinks(o.dataDirectory)
		if err != nil {
			return "", errcode.New(errcode.Invalid, "--data: %w", err)
		}
		return filepath.Abs(path)
	}
	shape, err := dataset.GetShape(o.shapeName)
	if err != nil {
		return "", err
	}
	if o.largeBytes > 0 {
		shape.LargeFileCount, shape.LargeBytes = max(shape.LargeFileCount, 1), uint64(o.largeBytes)
	}
	if o.smallFileCount > 0 {
		shape.SmallFileCount = int(o.smallFileCount)
	}
	o.environment.PrintMessage("generating dataset %q from seed %d", o.shapeName, o.seed)
	path := filepath.Join(workDirectory, "data")
	return path, dataset.Generate(ctx, path, shape, o.seed)
}

// withFederation calls run with a federation that has not been started and a directory for other
// files. Unless keep is set, it removes both afterwards.
func withFederation(
	ctx context.Context, environment *command.Environment, topologyPath string, keep bool,
	run func(federation *sim.Federation, topology sim.Topology, workDirectory string) error,
) (err error) {
	topology, err := sim.LoadTopology(topologyPath)
	if err != nil {
		return err
	}
	workDirectory, err := os.MkdirTemp("", "fedstore-")
	if err != nil {
		return err
	}
	federation, err := sim.Open(filepath.Join(workDirectory, "sim"))
	if err != nil {
		return err
	}
	federation.Attached = !keep
	defer func() {
		if keep {
			environment.PrintMessage("kept %s; stop it with 'fedstore sim down --dir %s'", workDirectory, federation.Directory)
			return
		}
		if stopErr := federation.Stop(context.WithoutCancel(ctx)); errcode.Get(stopErr) != errcode.NotFound {
			err = errors.Join(err, stopErr)
		}
		err = errors.Join(err, os.RemoveAll(workDirectory))
	}()
	return run(federation, topology, workDirectory)
}

func (o *mainJobOptions) runMainJob(ctx context.Context, federation *sim.Federation, topology sim.Topology, workDirectory string) error {
	if o.seed == 0 {
		o.seed = uint64(rand.Uint32())
	}
	failure, err := turnaround.ParseFailure(o.failureName)
	if err != nil {
		return err
	}
	failure.Silent = o.failSilently
	dataDirectory, err := o.prepareDataset(ctx, workDirectory)
	if err != nil {
		return err
	}
	if o.executablePath != "" {
		if federation.Executable, err = filepath.Abs(o.executablePath); err != nil {
			return err
		}
	}
	start := time.Now()
	if err := startFederation(ctx, federation, topology, dataDirectory); err != nil {
		return err
	}
	o.environment.PrintMessage("started %d sites in %.1f s", len(topology.Sites), time.Since(start).Seconds())
	job := turnaround.Job{
		Federation: federation, DataDirectory: dataDirectory, OutputDirectory: filepath.Join(workDirectory, "output"), Seed: o.seed, Failure: failure,
		IsOtherRelease: o.executablePath != "",
		HasSecondRound: o.hasSecondRound && o.dataDirectory == "" && o.executablePath == "" && o.failureName == "",
		ReportEvent:    func(event string) { o.environment.PrintMessage("%s", event) },
		ReportPhase: func(phase turnaround.Phase) {
			if !o.environment.JSON {
				_, _ = fmt.Fprintln(o.environment.Stdout, phase)
			}
		},
	}
	if o.withLoad {
		loadOptions := defaultLoad
		loadOptions.BurstDuration = 5 * time.Second
		if job.Load, err = indexload.Prepare(ctx, federation, loadOptions); err != nil {
			return err
		}
		defer job.Load.Close()
	}
	result, err := job.Run(ctx)
	if err != nil {
		return err
	}
	return o.environment.PrintResult(result, result.String())
}
