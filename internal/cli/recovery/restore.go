package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/core"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// stoppedCore is the configuration and identity of a core on this machine that is not running.
type stoppedCore struct {
	*node.Runtime
	replica consensus.Config
}

// newOfflineCommand returns a command with a --config flag that runs body on that core.
func newOfflineCommand(environment *command.Environment, subcommand *cobra.Command, body func(context.Context, stoppedCore, []string) error) *cobra.Command {
	path := subcommand.Flags().String("config", "", "configuration file of the site's core, which must be stopped")
	subcommand.RunE = func(subcommand *cobra.Command, arguments []string) error {
		configuration, err := loadCoreConfiguration(*path)
		if err != nil {
			return err
		}
		configuration.Host = environment.Host
		logger := slog.New(slog.DiscardHandler)
		runtime, err := node.Open(configuration, logger)
		if err != nil {
			return err
		}
		defer runtime.Close()
		replica := core.NewReplicaConfig(runtime.Trust.GetSite(configuration.Site), runtime.Trust.GetDirectory().GetIndexShardCount(), configuration.StateDirectories, logger)
		replica.SpareDirectories = configuration.ListOwnSpares(runtime.Trust.GetDirectory().GetFederationId())
		if err := requireResponsiveDisks(slices.Concat(configuration.StateDirectories, replica.SpareDirectories)); err != nil {
			return err
		}
		return body(subcommand.Context(), stoppedCore{runtime, replica}, arguments)
	}
	return subcommand
}

// requireResponsiveDisks fails if one of directories is hung, because its replica would return with the disk.
func requireResponsiveDisks(directories []string) error {
	for _, directory := range directories {
		if err := (diskguard.Directory{Path: directory, Alternatives: directories}).CheckResponse(); err != nil {
			return errcode.New(errcode.Unavailable, "%w; unmount or replace it, and repeat the command", err)
		}
	}
	return nil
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
	return newOfflineCommand(environment, &cobra.Command{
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
			text = "moved the metadata to " + names.EscapeText(strings.Join(moved, " and ")) + "; keep it until the core has caught up, " +
				"since 'fedstore core restore' reads it"
		}
		return environment.PrintResult(map[string][]string{"moved_to": append([]string{}, moved...)}, text)
	})
}

// unknownRestrictions are those that only a replica records in full.
const unknownRestrictions = "removals from projects, transfers, exclusions, regions, disabled users and removals of disks"

// restoreOptions are the flags of `core restore`.
type restoreOptions struct {
	afterIndex                uint64
	ignoredSites              []string
	storeAddresses            map[string]string
	allowsDataLoss            bool
	allowsUnknownRestrictions bool
}

// restoration checks and adapts the groups of a backup, access first.
type restoration struct {
	core          stoppedCore
	options       restoreOptions
	witnesses     []*witness
	backupIndexes backup.Indexes
	// isResetReplica is set if the source is no backup file, and so may end with uncommitted entries.
	isResetReplica bool
	// resetAccessTerm is the term of such a source's last access entry, or 0.
	resetAccessTerm uint64
	// stores has the address of each store that was asked for its stripes.
	stores []*pb.Group
	// The access group leaves these for the later groups.
	directory          *pb.Directory
	untaggedProjectIDs []uint64
	collections        []*pb.Collection
	projects           []*pb.Project
	updatedProjects    []updatedProject
	// hasUnknownRestrictions is set if no replica knows all that followed the backup.
	hasUnknownRestrictions bool

	BackupTime    time.Time              `json:"backup_time"`
	RevokedGrants []sharing.RevokedGrant `json:"revoked_grants"`
	CarriedOver   []string               `json:"carried_over"`
	// IncompleteProjects lack items, because an index shard of the backup is stale.
	IncompleteProjects []string `json:"incomplete_projects"`
}

func newRestoreCommand(environment *command.Environment) *cobra.Command {
	var options restoreOptions
	subcommand := newOfflineCommand(environment, &cobra.Command{
		Use: "restore FILE --config FILE", Short: "Restart a federation that has lost its majority from a backup", Args: cobra.ExactArgs(1),
		Long: `Run this at one site, whose core is stopped and empty ('core reset'), while all other surviving nodes
run, and start that core. Every other site then stops its core, runs 'core reset' and starts it again.
Until it does, it keeps its own metadata and is ignored. FILE is a backup, or a directory that
'core reset' has moved aside.

The backup is refused if a node has later metadata or has deleted its stripes, or if a site does not
answer. Later revocations, withdrawals, exclusions, regions, removals of disks, and the limits and plans
of sites are taken from the surviving nodes. Other later changes are lost. Every grant is revoked and
listed, and every pending release is cancelled. Fragments written after the backup are kept, but owners
must run 'protect' again.`,
	}, func(ctx context.Context, stopped stoppedCore, arguments []string) error {
		result := &restoration{core: stopped, options: options, CarriedOver: []string{}, IncompleteProjects: []string{}}
		restore := func(header *pb.BackupHeader, receive func() (*pb.RaftSnapshotChunk, error)) error {
			return result.restoreChunks(ctx, header, receive)
		}
		if err := result.readSource(ctx, arguments[0], restore); err != nil {
			return err
		}
		return environment.PrintResult(result, result.formatText())
	})
	flags := subcommand.Flags()
	flags.Uint64Var(&options.afterIndex, "after-index", 0, "continue above this log index, which a store's warning names")
	flags.StringSliceVar(&options.ignoredSites, "without-site", nil, "sites that are gone for good and need not answer")
	flags.StringToStringVar(&options.storeAddresses, "store-address", nil,
		"NAME@SITE=HOST:PORT of each store that has moved or been added since the backup")
	flags.BoolVar(&options.allowsDataLoss, "allow-data-loss", false,
		"restore although a node has later metadata, or stripes of the backup are deleted")
	flags.BoolVar(&options.allowsUnknownRestrictions, "allow-unknown-restrictions", false,
		"restore although no current replica survives to tell what was restricted after the backup")
	return subcommand
}

func (r *restoration) restoreChunks(
	ctx context.Context, header *pb.BackupHeader, receive func() (*pb.RaftSnapshotChunk, error),
) error {
	var states []*pb.RaftAppliedState
	readChunk := func() (*pb.RaftSnapshotChunk, error) {
		chunk, err := receive()
		states = backup.AppendState(states, chunk)
		return chunk, err
	}
	r.witnesses = r.core.collectWitnesses(ctx)
	if err := cmp.Or(ctx.Err(), requireNoMajority(r.witnesses)); err != nil {
		return err
	}
	discountSupersededEntries(r.witnesses)
	err := consensus.Restore(r.core.replica, max(r.options.afterIndex, getUsedIndex(r.witnesses)), readChunk,
		func(group raftgroup.ID, tx kv.Writer, entry kv.LogEntry, backupIndex uint64) error {
			switch group {
			case raftgroup.Access:
				r.setBackupIndex(group, states[group])
				return r.adaptAccess(tx, entry)
			case raftgroup.Durability:
				r.setBackupIndex(group, states[group])
				return r.adaptDurability(ctx, tx, entry)
			default:
				if err := r.completeShard(ctx, &pb.Position{Group: group, Index: backupIndex}, tx); err != nil {
					return err
				}
				return r.adaptShard(ctx, group, tx, entry)
			}
		})
	r.BackupTime = backup.GetStateTime(header, states)
	slices.Sort(r.CarriedOver)
	r.CarriedOver = slices.Compact(r.CarriedOver)
	return err
}

// listLaterReplicas returns the surviving replicas that are ahead of the backup in group, oldest first.
func (r *restoration) listLaterReplicas(group raftgroup.ID) (replicas []*replica) {
	for _, w := range r.witnesses {
		if w.replica != nil && w.replica.extracts[group].Index > r.backupIndexes[group] {
			replicas = append(replicas, w.replica)
		}
	}
	slices.SortFunc(replicas, func(a, b *replica) int {
		return cmp.Compare(a.extracts[group].Index, b.extracts[group].Index)
	})
	return replicas
}

// listStates returns the extracts of group of replicas.
func listStates(replicas []*replica, group raftgroup.ID) (states []kv.Reader) {
	for _, later := range replicas {
		states = append(states, later.extracts[group])
	}
	return states
}

func (r *restoration) adaptAccess(tx kv.Writer, entry kv.LogEntry) error {
	isUnknownHistory, err := r.checkHistory(r.core.Trust.GetDirectory())
	if err != nil {
		return err
	}
	hasUncommittedChange, err := r.checkUncommittedChanges(tx)
	if err != nil {
		return err
	}
	var directories []*pb.Directory
	for _, w := range r.witnesses {
		if !r.isSuperseded(w.replica) {
			directories = append(directories, w.directory)
		}
	}
	laterReplicas := slices.DeleteFunc(r.listLaterReplicas(raftgroup.Access), r.isSuperseded)
	laterStates := listStates(laterReplicas, raftgroup.Access)
	changes, err := membership.CarryOver(tx, directories, laterStates)
	if err != nil {
		return err
	}
	r.CarriedOver = append(r.CarriedOver, changes...)
	sharedIndex := r.getLowestSharedIndex()
	if isUnknownHistory {
		sharedIndex = 0 // The backup may lack any entry of the continued history.
		if changes, err = membership.CarryOverOtherHistory(tx, entry, r.core.Trust.GetDirectory()); err != nil {
			return err
		}
		r.CarriedOver = append(r.CarriedOver, changes...)
		if changes, err = sharing.CarryOverOtherNameChanges(tx, entry, r.core.Trust.GetDirectory()); err != nil {
			return err
		}
		r.CarriedOver = append(r.CarriedOver, changes...)
	}
	for _, later := range laterReplicas {
		extract := later.extracts[raftgroup.Access]
		carried, err := sharing.CarryOver(tx, r.getSharedIndex(extract.Index, extract.Term), extract)
		if err != nil {
			return err
		}
		r.CarriedOver = append(r.CarriedOver, carried.Descriptions...)
		r.untaggedProjectIDs = append(r.untaggedProjectIDs, carried.UntaggedProjectIDs...)
	}
	if changes, err = sharing.CarryOverNameChanges(tx, entry, sharedIndex); err != nil {
		return err
	}
	r.CarriedOver = append(r.CarriedOver, changes...)
	if changes, err = sharing.CarryOverWithdrawals(tx, sharedIndex); err != nil {
		return err
	}
	r.CarriedOver = append(r.CarriedOver, changes...)
	if err := r.publishStages(tx, entry); err != nil {
		return err
	}
	if r.collections, err = sharing.ListCollections(tx); err != nil {
		return err
	}
	if r.projects, err = sharing.ListProjects(tx, func(*pb.Project) bool { return true }); err != nil {
		return err
	}
	backupIndex := r.backupIndexes[raftgroup.Access]
	r.hasUnknownRestrictions, err = membership.RecordUnknownEntries(
		tx, entry, backupIndex, laterStates, !isUnknownHistory && !hasUncommittedChange && hasCurrentReplica(r.witnesses))
	if err != nil {
		return err
	}
	knownIndex := max(r.options.afterIndex, getKnownIndex(r.witnesses))
	if err := membership.RecordSkippedIndexes(tx, entry, backupIndex, knownIndex, r.core.Trust.GetDirectory()); err != nil {
		return err
	}
	revoked, err := sharing.PrepareRestore(tx, entry)
	r.RevokedGrants = append([]sharing.RevokedGrant{}, revoked...)
	if err == nil && r.hasUnknownRestrictions {
		err = errors.Join(sharing.RequireConfirmations(tx, entry), membership.DropSignInPermissions(tx))
	}
	err = errors.Join(err, membership.PrepareRestore(tx, entry, r.core.Config.Site), keyepoch.PrepareRestore(tx, entry))
	if err == nil {
		r.directory, err = membership.GetDirectory(tx)
	}
	return err
}

func (r *restoration) adaptDurability(ctx context.Context, tx kv.Writer, entry kv.LogEntry) error {
	betterPath, err := r.findBetterResetReplica(tx)
	if err != nil {
		return err
	}
	for _, projectID := range r.untaggedProjectIDs {
		if err := durability.PinHeldCopies(tx, projectID); err != nil {
			return err
		}
	}
	for _, later := range r.listLaterReplicas(raftgroup.Durability) {
		ruleCount, err := durability.CarryOverRegions(tx, entry, later.extracts[raftgroup.Durability])
		if err != nil {
			return err
		}
		if ruleCount > 0 {
			r.CarriedOver = append(r.CarriedOver, fmt.Sprintf("narrowed paths: %d", ruleCount))
		}
	}
	if err := durability.RecordCollectionRegions(tx, r.collections); err != nil {
		return err
	}
	// The backup predates the record of its own export.
	export, err := durability.NewExportCommand(tx, entry.Index, r.core.Trust.GetDirectory().GetRetentionPeriodNs())
	if err == nil && entry.Version >= version.V3 {
		_, err = durability.ApplyCommands(tx, entry, export)
	}
	if err := errors.Join(err, durability.PrepareRestore(tx, entry, r.backupIndexes[raftgroup.Durability])); err != nil {
		return err
	}
	stores, inventories, err := r.core.collectInventories(ctx, tx, r.options.storeAddresses)
	if err != nil {
		return err
	}
	r.stores = stores
	if err := r.core.recoverTargets(ctx, tx, entry, stores, inventories, r.directory); err != nil {
		return err
	}
	if err := cmp.Or(ctx.Err(), r.checkBackup(ctx, tx, inventories, betterPath)); err != nil {
		return err
	}
	// This comes last, because a store that was declared lost has no address at which to ask it.
	laterStates := listStates(r.listLaterReplicas(raftgroup.Durability), raftgroup.Durability)
	changes, err := durability.CarryOverStores(tx, entry, laterStates)
	r.CarriedOver = append(r.CarriedOver, changes...)
	return err
}

func (r *restoration) formatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "restored the metadata of %s; start this core, then run 'fedstore core reset' at every other site\n", r.BackupTime.Format(time.RFC3339))
	text.WriteString("later sites, projects, additions, holds and releases are lost, and must be repeated\n")
	if r.hasUnknownRestrictions {
		text.WriteString("so may be later " + unknownRestrictions + "; repeat them before granting again, " +
			"and any later 'user add' and 'agent enroll'\n")
		text.WriteString("the first grant of each project needs --confirm-restored-files\n")
	}
	text.WriteString("pending releases are cancelled: no copy is deleted until its owner repeats " +
		"'unprotect' or 'snapshot prune'\n")
	text.WriteString("tell owners to run 'protect' again for what they saved after the backup\n")
	if len(r.IncompleteProjects) > 0 {
		fmt.Fprintf(&text, "projects that lack files, and must be created anew if frozen or tagged: %q\n",
			r.IncompleteProjects)
	}
	fmt.Fprintf(&text, "changes taken from surviving nodes: %d\n", len(r.CarriedOver))
	for _, change := range r.CarriedOver {
		text.WriteString("  " + names.EscapeText(change) + "\n")
	}
	fmt.Fprintf(&text, "revoked grants: %d", len(r.RevokedGrants))
	for _, grant := range r.RevokedGrants {
		text.WriteString("\n  " + names.EscapeText(fmt.Sprintf("%s %s (%s)", grant.Project, grant.User, grant.Role)))
	}
	return text.String()
}
