package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	probeTimeout = 5 * time.Second
	// A core whose access state is at most maxLiveStaleness old belongs to a working majority.
	maxLiveStaleness = 5 * time.Second
)

// stoppedCore is the configuration and identity of a core on this machine that is not running.
type stoppedCore struct {
	*node.Runtime
	replica consensus.Config
}

// newOfflineCommand returns a command with a --config flag that runs body on that core.
func newOfflineCommand(subcommand *cobra.Command, body func(context.Context, stoppedCore, []string) error) *cobra.Command {
	path := subcommand.Flags().String("config", "", "configuration file of the site's core, which must be stopped")
	subcommand.RunE = func(subcommand *cobra.Command, arguments []string) error {
		configuration, err := loadCoreConfiguration(*path)
		if err != nil {
			return err
		}
		logger := slog.New(slog.DiscardHandler)
		runtime, err := node.Open(configuration, logger)
		if err != nil {
			return err
		}
		defer runtime.Close()
		replica := core.NewReplicaConfig(runtime.Trust.GetSite(configuration.Site), runtime.Trust.GetDirectory().GetIndexShardCount(), configuration.StateDirectories, logger)
		replica.SpareDirectories = configuration.ListOwnSpares(runtime.Trust.GetDirectory().GetFederationId())
		return body(subcommand.Context(), stoppedCore{runtime, replica}, arguments)
	}
	return subcommand
}

func loadCoreConfiguration(path string) (*config.Node, error) {
	if path == "" {
		return nil, errcode.New(errcode.Invalid, "--config is required: the configuration file of this site's core")
	}
	configuration, err := config.LoadNode(path)
	if err == nil && configuration.Role != principal.RoleCore {
		err = errcode.New(errcode.Invalid, "--config %q configures a %s, expected a core", path, configuration.Role)
	}
	return configuration, err
}

func newResetCommand(environment *command.Environment) *cobra.Command {
	return newOfflineCommand(&cobra.Command{
		Use: "reset --config FILE", Short: "Move a stopped core's metadata aside, so that it starts empty", Args: cobra.NoArgs,
		Long: `An empty core copies the metadata from the other sites. Use this for a replica that is corrupt, before
'core restore', and at the other sites after it. Keys are kept, and no metadata is deleted.`,
	}, func(_ context.Context, stopped stoppedCore, _ []string) error {
		moved, err := consensus.Reset(stopped.replica)
		if err != nil {
			return err
		}
		text := "the core held no metadata"
		if len(moved) > 0 {
			text = "moved the metadata to " + names.EscapeText(strings.Join(moved, " and ")) + "; delete it when the core has caught up"
		}
		return environment.PrintResult(map[string][]string{"moved_to": append([]string{}, moved...)}, text)
	})
}

// restoration adapts the groups of a backup, access first.
type restoration struct {
	site      string
	directory *pb.Directory

	BackupTime    time.Time              `json:"backup_time"`
	RevokedGrants []sharing.RevokedGrant `json:"revoked_grants"`
}

func newRestoreCommand(environment *command.Environment) *cobra.Command {
	var afterIndex uint64
	subcommand := newOfflineCommand(&cobra.Command{
		Use: "restore FILE --config FILE", Short: "Restart a federation that has lost its majority from a backup", Args: cobra.ExactArgs(1),
		Long: `Run this at one site, whose core is stopped and empty ('core reset'), and start that core. Every other
site then stops its core, runs 'core reset' and starts it again. Until it does, it keeps its own
metadata and is ignored.

Changes after the backup are lost. Because revocations may be among them, every grant is revoked and
listed. Fragments written after the backup are kept, but owners must run 'protect' again. Each released
copy gets its whole retention period again, in which any 'unprotect --undo' must be repeated.`,
	}, func(ctx context.Context, stopped stoppedCore, arguments []string) error {
		file, err := os.Open(arguments[0])
		if err != nil {
			return errcode.New(errcode.Invalid, "open the backup: %w", err)
		}
		defer file.Close()
		reader, err := backup.Open(file)
		if err != nil {
			return err
		}
		if expected, actual := stopped.Trust.GetDirectory().GetFederationId(), reader.Header.GetFederationId(); expected != actual {
			return errcode.New(errcode.Invalid, "%q is a backup of federation %q, but this core belongs to %q", file.Name(), actual, expected)
		}
		if err := stopped.requireNoMajority(ctx); err != nil {
			return err
		}
		result := &restoration{site: stopped.Config.Site, BackupTime: time.Unix(0, reader.Header.GetTimeNs()).UTC()}
		knownIndex := max(afterIndex, stopped.findKnownIndex(ctx))
		if err := consensus.Restore(stopped.replica, knownIndex, reader.ReadChunk, result.adaptGroup); err != nil {
			return err
		}
		return environment.PrintResult(result, result.formatText())
	})
	subcommand.Flags().Uint64Var(&afterIndex, "after-index", 0,
		"continue above this log index, which a store's warning names")
	return subcommand
}

// findKnownIndex returns a log index of the newest history that this core, or a core or gateway that
// answers, has followed. Their cached directories outlive `core reset`.
func (s stoppedCore) findKnownIndex(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var targets []transport.Target
	for _, site := range s.Trust.GetDirectory().GetSites() {
		targets = append(append(targets, transport.GetCoreTarget(site)), transport.GetGatewayTargets(site)...)
	}
	indexes := make([]uint64, len(targets))
	var probes sync.WaitGroup
	for i, target := range targets {
		probes.Go(func() {
			if connection, err := s.Dialer.GetConnection(target, ""); err == nil {
				report, _ := pb.NewNodeReporterClient(connection).GetNodeReport(ctx, &pb.Empty{})
				indexes[i] = report.GetDirectoryVersion()
			}
		})
	}
	probes.Wait()
	return slices.Max(append(indexes, s.Trust.GetDirectory().GetVersion()))
}

// requireNoMajority fails if another site's core is reachable and confirms its state with a majority.
func (s stoppedCore) requireNoMajority(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, site := range s.Trust.GetDirectory().GetSites() {
		connection, err := s.Dialer.GetConnection(transport.GetCoreTarget(site), "")
		if err != nil {
			return err
		}
		probes.Go(func() error {
			status, err := pb.NewReplicaAdministrationClient(connection).GetReplicaStatus(ctx, &pb.ReplicaStatusRequest{})
			for _, group := range status.GetGroups() {
				if time.Duration(group.GetStalenessNs()) > maxLiveStaleness {
					return nil
				}
			}
			if errcode.Get(err) == errcode.OK {
				return errcode.New(errcode.Conflict, "the federation still has a majority, as site %q reports; an empty core catches up from it without a restore", site.GetName())
			}
			return nil
		})
	}
	return probes.Wait()
}

func (r *restoration) adaptGroup(group raftgroup.ID, tx kv.Writer, entry kv.LogEntry, backupIndex uint64) (err error) {
	switch group {
	case raftgroup.Access:
		if r.directory, err = membership.GetDirectory(tx); err != nil {
			return err
		}
		revoked, err := sharing.PrepareRestore(tx, entry)
		r.RevokedGrants = append([]sharing.RevokedGrant{}, revoked...)
		return errors.Join(err, membership.PrepareRestore(tx, entry, r.site), keyepoch.PrepareRestore(tx, entry))
	case raftgroup.Durability:
		return durability.PrepareRestore(tx, entry, backupIndex, r.directory.GetRetentionPeriodNs())
	default:
		return index.PrepareRestore(tx, entry)
	}
}

func (r *restoration) formatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "restored the metadata of %s; start this core, then run 'fedstore core reset' at every other site\n", r.BackupTime.Format(time.RFC3339))
	text.WriteString("later changes are lost, among them new sites and users; repeat any 'user disable', 'user revoke-credentials', 'project remove' and 'transfer' before granting again\n")
	fmt.Fprintf(&text, "released copies are deleted %s from now; review the pending deletions in 'fedstore status', "+
		"and repeat any 'unprotect --undo' that followed the backup\n", time.Duration(r.directory.GetRetentionPeriodNs()))
	text.WriteString("later holds, narrowings of regions and releases are lost too, and must be repeated\n")
	text.WriteString("tell owners to run 'protect' again for what they saved after the backup\n")
	fmt.Fprintf(&text, "revoked grants: %d", len(r.RevokedGrants))
	for _, grant := range r.RevokedGrants {
		text.WriteString("\n  " + names.EscapeText(fmt.Sprintf("%s %s (%s)", grant.Project, grant.User, grant.Role)))
	}
	return text.String()
}
