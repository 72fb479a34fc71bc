// Package simulator implements the sim, demo and bench commands.
package simulator

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// startTimeout bounds the set-up of a federation; 50 sites on 2 cores need minutes.
const startTimeout = 10 * time.Minute

// AddCommands adds sim, demo and bench to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	group := command.GetGroup(root, "sim", "Run a federation on this machine")
	group.PersistentFlags().String("dir", "", "directory of the simulation")
	_ = group.MarkPersistentFlagRequired("dir")
	network := newSimCommand("network", "Run the proxies of all sites", 0, func(ctx context.Context, federation *sim.Federation, _ []string) error {
		return federation.ServeNetwork(ctx)
	})
	network.Hidden = true
	group.AddCommand(network, newUpCommand(environment), newAddSiteCommand(),
		newSimCommand("status", "List the sites with their profiles, disks, processes and traffic", 0, func(_ context.Context, federation *sim.Federation, _ []string) error {
			return printStatus(environment, federation)
		}),
		newSimCommand("down", "Stop every process", 0, func(ctx context.Context, federation *sim.Federation, _ []string) error {
			return federation.Stop(ctx)
		}))
	addFaultCommands(command.GetGroup(group, "fault", "Inject or end a fault"))
	root.AddCommand(newDemoCommand(environment))
	command.GetGroup(root, "bench", "Run a benchmark on a simulated federation").AddCommand(newTurnaroundCommand(environment), newContentionCommand(environment), newLatencyCommand(environment), newIndexCommand(environment), newRepairCommand(environment))
}

// newSimCommand returns a command that runs on the federation that --dir names.
func newSimCommand(use, summary string, argumentCount int, run func(context.Context, *sim.Federation, []string) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: cobra.ExactArgs(argumentCount),
		RunE: func(subcommand *cobra.Command, arguments []string) error {
			federation, err := sim.Open(subcommand.Flag("dir").Value.String())
			if err != nil {
				return err
			}
			return run(subcommand.Context(), federation, arguments)
		},
	}
}

func startFederation(ctx context.Context, federation *sim.Federation, topology sim.Topology, publishRoot string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return federation.Start(ctx, topology, publishRoot)
}

func newUpCommand(environment *command.Environment) *cobra.Command {
	var topologyPath, publishRoot string
	up := newSimCommand("up", "Start or restart a federation in the background", 0, func(ctx context.Context, federation *sim.Federation, _ []string) error {
		topology, err := sim.LoadTopology(topologyPath)
		if err != nil {
			return err
		}
		if _, err := federation.GetTopology(); err == nil {
			environment.PrintMessage("restarting with the stored topology and publish root")
		}
		if err := startFederation(ctx, federation, topology, publishRoot); err != nil {
			return err
		}
		return printStatus(environment, federation)
	})
	up.Flags().StringVar(&topologyPath, "topology", "", "topology file (default: 14 sites)")
	up.Flags().StringVar(&publishRoot, "publish-root", ".", "directory under which agents may publish")
	return up
}

func newAddSiteCommand() *cobra.Command {
	var regions []string
	addSite := newSimCommand("add-site SITE", "Join a new site to the running federation", 1, func(ctx context.Context, federation *sim.Federation, arguments []string) error {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		return federation.AddSite(ctx, sim.SiteTopology{Name: arguments[0], Regions: regions})
	})
	addSite.Flags().StringArrayVar(&regions, "region", nil, "region of the site (default valley)")
	return addSite
}

func printStatus(environment *command.Environment, federation *sim.Federation) error {
	status, err := federation.GetStatus()
	if err != nil {
		return err
	}
	if environment.JSON {
		return environment.PrintJSON(status)
	}
	table := tabwriter.NewWriter(environment.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "SITE\tRUNNING\tSENT\tRECEIVED\tUSER\tUSER PROFILE")
	for _, site := range status.Sites {
		var running []string
		for _, process := range site.Processes {
			if process.PID != 0 {
				running = append(running, process.Role)
			}
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", site.Name, strings.Join(running, ","),
			humanize.Bytes(site.SentBytes), humanize.Bytes(site.ReceivedBytes), site.User, names.EscapeText(site.UserProfile))
	}
	return table.Flush()
}
