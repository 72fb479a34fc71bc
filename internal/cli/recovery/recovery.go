// Package recovery implements the commands that inspect, back up and recover a site's core.
package recovery

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// neverConfirmedStaleness is exceeded only by a state that has not been confirmed since the start.
const neverConfirmedStaleness = 364 * 24 * time.Hour

// registryRefreshTimeout exceeds several failovers between cores.
const registryRefreshTimeout = 10 * time.Second

// AddCommands adds the commands to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	command.GetGroup(root, "core", "Inspect, back up and recover your site's metadata replica").AddCommand(
		newStatusCommand(environment), newRecoverCommand(environment), newBackupCommand(environment),
		newRestoreCommand(environment), newResetCommand(environment))
}

// session is one run of a command against the core of the profile's own site.
type session struct {
	*command.Environment
	profile *profile.Profile
	core    pb.ReplicaAdministrationClient
}

// runSession returns a cobra RunE function that runs body in a session.
func runSession(environment *command.Environment, body func(context.Context, session, []string) error) func(*cobra.Command, []string) error {
	return func(subcommand *cobra.Command, arguments []string) error {
		opened, err := environment.OpenProfile()
		if err != nil {
			return err
		}
		defer opened.Close()
		ctx, cancel := context.WithTimeout(subcommand.Context(), min(registryRefreshTimeout, environment.Timeout/2))
		defer cancel()
		_ = opened.Core.RefreshRegistry(ctx) // If no core answers, the cached address may still be right.
		connection, err := opened.Dialer.GetConnection(transport.GetCoreTarget(opened.Trust.GetSite(opened.Principal.Site)), "")
		if err != nil {
			return err
		}
		return body(subcommand.Context(), session{environment, opened, pb.NewReplicaAdministrationClient(connection)}, arguments)
	}
}

// describeError adds the site to an error of a call.
func (s session) describeError(err error) error {
	if err == nil {
		return nil
	}
	return errcode.New(errcode.Get(err), "core of site %q: %s", s.profile.Principal.Site, transport.GetRPCMessage(err))
}

func (s session) getStatus(ctx context.Context, request *pb.ReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	status, err := s.core.GetReplicaStatus(ctx, request, grpc.WaitForReady(true))
	return status, s.describeError(err)
}

type groupStatus struct {
	Group        string   `json:"group"`
	Leader       string   `json:"leader"`
	Voters       []string `json:"voters"`
	Term         uint64   `json:"term"`
	CommitIndex  uint64   `json:"commit_index"`
	AppliedIndex uint64   `json:"applied_index"`
	// StalenessSeconds is null until the state has been confirmed.
	StalenessSeconds *float64 `json:"staleness_seconds"`
	Voting           bool     `json:"voting"`
	Recovering       bool     `json:"recovering"`
	Digest           string   `json:"digest,omitempty"`
}

func newStatusCommand(environment *command.Environment) *cobra.Command {
	request := &pb.ReplicaStatusRequest{}
	subcommand := &cobra.Command{
		Use: "status", Short: "Show the position of this site's replica in each metadata group", Args: cobra.NoArgs,
		RunE: runSession(environment, func(ctx context.Context, s session, _ []string) error {
			status, err := s.getStatus(ctx, request)
			if err != nil {
				return err
			}
			return s.printStatus(status)
		}),
	}
	subcommand.Flags().BoolVar(&request.IncludeDigests, "digest", false, "hash the whole state; replicas at one applied index must agree")
	return subcommand
}

func (s session) printStatus(status *pb.ReplicaStatus) error {
	result := struct {
		Site        string        `json:"site"`
		MirrorCount uint32        `json:"mirror_count"`
		Groups      []groupStatus `json:"groups"`
	}{Site: s.profile.Principal.Site, MirrorCount: status.GetMirrorCount()}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "GROUP\tLEADER\tTERM\tCOMMITTED\tAPPLIED\tSTALENESS\tSTATE\t")
	for _, encoded := range status.GetGroups() {
		group := groupStatus{
			Group: raftgroup.Format(encoded.GetGroup()), Leader: encoded.GetLeader(), Voters: append([]string{}, encoded.GetVoters()...), Term: encoded.GetTerm(),
			CommitIndex: encoded.GetCommitIndex(), AppliedIndex: encoded.GetAppliedIndex(), Voting: encoded.GetIsVoting(),
			Recovering: encoded.GetIsRecovering(), Digest: hex.EncodeToString(encoded.GetDigest()),
		}
		stalenessText, state := "unknown", "learner"
		if staleness := time.Duration(encoded.GetStalenessNs()); staleness < neverConfirmedStaleness {
			group.StalenessSeconds, stalenessText = new(staleness.Seconds()), staleness.Round(time.Millisecond).String()
		}
		if group.Recovering {
			state = "recovering"
		} else if group.Voting {
			state = "voter"
		}
		result.Groups = append(result.Groups, group)
		_, _ = fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", group.Group, group.Leader, group.Term, group.CommitIndex, group.AppliedIndex, stalenessText, state, group.Digest)
	}
	_ = table.Flush() // a strings.Builder does not fail
	return s.PrintResult(result, fmt.Sprintf("%sDisks with a full copy: %d", &text, result.MirrorCount))
}

func newRecoverCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use: "recover", Short: "Vouch that this site's metadata disk is current, so that its core votes again", Args: cobra.NoArgs,
		Long: `A restarted core votes only after enough other voters have told it what it may have forgotten.
If they are gone for good, this command ends the wait. Do not run it if the metadata disks were
restored from a copy: committed changes could be lost. It is refused while another core follows a
different 'core restore'.`,
		RunE: runSession(environment, func(ctx context.Context, s session, _ []string) error {
			status, err := s.getStatus(ctx, &pb.ReplicaStatusRequest{})
			if err != nil {
				return err
			}
			result := struct {
				Groups []string `json:"recovered_groups"`
			}{Groups: []string{}}
			ctx, cancel := s.WithTimeout(ctx)
			defer cancel()
			response, err := s.core.TrustDisk(ctx, &pb.Empty{})
			if err != nil {
				return s.describeError(err)
			}
			for _, group := range status.GetGroups() {
				// An older core does not tell, and may have been waiting in any group that it had not confirmed.
				mayHaveWaited := group.GetIsRecovering() || time.Duration(group.GetStalenessNs()) >= neverConfirmedStaleness
				if slices.Contains(response.RecoveredGroups, group.GetGroup()) || !response.ListsGroups && mayHaveWaited {
					result.Groups = append(result.Groups, raftgroup.Format(group.GetGroup()))
				}
			}
			if len(result.Groups) == 0 {
				return s.PrintResult(result, "the core is not waiting for other voters; nothing was changed")
			}
			return s.PrintResult(result, "the core now takes part in "+strings.Join(result.Groups, ", "))
		}),
	}
}
