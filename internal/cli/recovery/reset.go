package recovery

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// promotionDelay exceeds the time for which a leader may still make a stopped core a voter.
	promotionDelay = 3 * time.Second
	// majorityTimeout covers promotionDelay, the election of other leaders, and their first confirmation.
	majorityTimeout      = 12 * time.Second
	majorityPollInterval = 250 * time.Millisecond
)

func newResetCommand(environment *command.Environment) *cobra.Command {
	var isForced bool
	subcommand := newOfflineCommand(environment, &cobra.Command{
		Use: "reset --config FILE", Short: "Move a stopped core's metadata aside, so that it starts empty", Args: cobra.NoArgs,
		Long: `An empty core copies the metadata from the other sites. Use this for a replica that is corrupt, before
'core restore', and at the other sites after it. Keys are kept, and no metadata is deleted.

Until the site has confirmed a restore, a core that has joined it is kept if the running cores need its vote.`,
	}, func(ctx context.Context, stopped stoppedCore, _ []string) error {
		if !isForced {
			if err := stopped.checkVoteNotNeeded(ctx); err != nil {
				return err
			}
		}
		moved, err := consensus.Reset(stopped.replica)
		if err != nil {
			return err
		}
		note, err := stopped.saveRevocations()
		if err != nil {
			return err
		}
		text := "the core held no metadata"
		if len(moved) > 0 {
			text = "moved the metadata to " + names.EscapeText(strings.Join(moved, " and ")) + "; keep it until the core has caught up, " +
				"since 'fedstore core restore' reads it"
		}
		return environment.PrintResult(map[string][]string{"moved_to": append([]string{}, moved...)}, text+note)
	})
	subcommand.Flags().BoolVar(&isForced, "force", false, "reset although the cores that follow a restore then have no majority")
	return subcommand
}

// checkVoteNotNeeded protects a restore that this site has not confirmed yet. An empty core joins it by itself, and may
// be a voter before its administrator resets it. It would return under a new Raft ID, which only a majority can add.
// Whoever undoes or repeats the restore stops the core of the restoring site.
func (s stoppedCore) checkVoteNotNeeded(ctx context.Context) error {
	start, registry := time.Now(), s.Trust.GetRegistry()
	restorer := s.Trust.GetSite(registry.GetHistory().GetRestoringSite())
	if restorer == nil || restorer.Name == s.Config.Site || !s.Trust.GetSite(s.Config.Site).GetIsSuspended() ||
		!consensus.HasHistory(s.replica, registry.GetVersion()) {
		return nil
	}
	for {
		maxStaleness := time.Since(start) - promotionDelay
		isUnconfirmed := func(group *pb.ReplicaGroupStatus) bool { return time.Duration(group.StalenessNs) > maxStaleness }
		groups := s.listGroupStatuses(ctx, restorer)
		if len(groups) == 0 || !raftgroup.IsSameHistory(groups[raftgroup.Access].AppliedIndex, registry.Version) ||
			!slices.ContainsFunc(groups, isUnconfirmed) {
			return ctx.Err()
		}
		if time.Since(start) >= majorityTimeout {
			return errcode.New(errcode.Conflict, "the core was not reset: it already follows the last restore, whose running cores have no "+
				"majority without it; start it again. To undo or repeat that restore, first stop the core of %s, or pass --force", restorer.Name)
		}
		if err := timing.Sleep(ctx, majorityPollInterval); err != nil {
			return err
		}
	}
}

// listGroupStatuses returns nil if the core of site does not answer.
func (s stoppedCore) listGroupStatuses(ctx context.Context, site *pb.Site) []*pb.ReplicaGroupStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := s.Dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err != nil {
		return nil
	}
	status, _ := pb.NewReplicaAdministrationClient(connection).GetReplicaStatus(ctx, &pb.ReplicaStatusRequest{})
	return status.GetGroups()
}
