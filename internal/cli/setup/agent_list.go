package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	agentProbeTimeout = 3 * time.Second
	maxAgentProbes    = 64
)

type agentRow struct {
	Name     string `json:"name"`
	Owner    string `json:"owner"`
	Host     string `json:"host"`
	State    string `json:"state"`
	Selected bool   `json:"selected"`
}

func newAgentListCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show whether your agents run; an administrator sees those of the whole site",
		Args:  cobra.NoArgs,
		RunE: runWithProfile(environment, func(ctx context.Context, caller *profile.Profile, _ []string) error {
			rows, err := listAgents(ctx, caller)
			if err != nil {
				return err
			}
			return printAgents(environment, rows)
		}),
	}
}

func listAgents(ctx context.Context, caller *profile.Profile) (rows []*agentRow, _ error) {
	var probes errgroup.Group
	probes.SetLimit(maxAgentProbes)
	stream, err := pb.NewInstancesClient(caller.Core).ListAgents(ctx, &pb.Empty{})
	for err == nil {
		var agent *pb.EnrolledAgent
		if agent, err = stream.Recv(); err != nil {
			break
		}
		row := &agentRow{agent.Name, agent.Owner, agent.Host, "revoked", agent.Name == caller.AgentName}
		rows = append(rows, row)
		if !agent.IsRevoked {
			probes.Go(func() error {
				row.State = probeAgent(ctx, caller, row.Name)
				return nil
			})
		}
	}
	_ = probes.Wait() // No probe fails.
	switch {
	case errors.Is(err, io.EOF):
		return rows, nil
	case errcode.IsUnimplemented(err):
		return nil, errcode.New(errcode.Unavailable, "the core lacks this command; upgrade it")
	}
	return nil, err
}

// probeAgent returns the state of an agent of the caller's site.
func probeAgent(ctx context.Context, caller *profile.Profile, name string) string {
	state := "unknown"
	for _, target := range transport.GetAgentTargets(caller.Trust.GetSite(caller.Principal.Site), name) {
		connection, err := caller.Dialer.GetConnection(target, "")
		if err != nil {
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, agentProbeTimeout)
		_, err = pb.NewInstanceReporterClient(connection).GetInstance(probeContext, &pb.Empty{})
		cancel()
		if errcode.Get(err) == errcode.Denied { // Only an agent that runs can refuse this call, which is for cores.
			return "running"
		}
		if transport.IsAgentAbsent(err) {
			state = "stopped"
		}
	}
	return state
}

func printAgents(environment *command.Environment, rows []*agentRow) error {
	table := tabwriter.NewWriter(environment.Stdout, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		var err error
		if environment.JSON {
			err = environment.PrintJSON(row)
		} else {
			_, err = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", row.Name, row.Owner, names.EscapeText(cmp.Or(row.Host, "-")), row.State)
		}
		if err != nil {
			return err
		}
	}
	return table.Flush()
}
