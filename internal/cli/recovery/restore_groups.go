package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

// restoration is one attempt of `core restore`. It implements consensus.Restorer.
type restoration struct {
	ctx     context.Context
	core    stoppedCore
	options restoreOptions
	reports []*survivorReport
	chosen  *source
	// selected is indexed by raftgroup.ID.
	selected []*source
	// registry is that of the adapted access group.
	registry *pb.SiteRegistry
	// stores has the address of each store that was asked for its stripes.
	stores []*pb.Group
	result restoreResult
}

func (r *restoration) SendGroup(group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	selected, expected := r.selected[group], r.selected[group].states[group]
	r.result.Sources[raftgroup.Format(group)] = selected.description
	var sendError error
	err := selected.sendGroup(r.ctx, group, func(chunk *pb.RaftSnapshotChunk) error {
		actual := chunk.GetHeader().GetState()
		if actual != nil && (actual.Index < expected.Index || !protocol.IsSameLineage(actual.Term, expected.Term)) {
			return fmt.Errorf("it has log index %d, expected %d or a later one of that history", actual.Index, expected.Index)
		}
		sendError = cmp.Or(r.ctx.Err(), send(chunk))
		return sendError
	})
	if err == nil || sendError != nil {
		return err
	}
	selected.failure = err
	return fmt.Errorf("read group %s from %s: %w", raftgroup.Format(group), selected.description, err)
}

func (r *restoration) EncodeActivation(access kv.Reader) ([]byte, error) {
	return membership.EncodeActivation(access)
}

func (r *restoration) AdaptGroup(group raftgroup.ID, tx kv.Writer, entry kv.LogEntry, groups []consensus.SourceGroup) error {
	switch group {
	case raftgroup.Access:
		getTime := func(id raftgroup.ID) int64 { return cmp.Or(r.selected[id].confirmedNanos, groups[id].Applied.TimeNs) }
		timeNanos := max(r.chosen.confirmedNanos, min(getTime(raftgroup.Access), getTime(raftgroup.Durability)))
		r.result.BackupTime = time.Unix(0, timeNanos).UTC()
		if err := r.adaptAccess(tx, entry, groups); err != nil || protocol.GetVersion(groups[group].Applied) >= version.V4 {
			return err
		}
		return membership.RecordLostLogins(tx, groups[group], max(r.chosen.confirmedNanos, getTime(group)))
	case raftgroup.Durability:
		return r.adaptDurability(tx, entry, groups)
	default:
		return restoredGroups(groups).adaptShard(group, tx, entry)
	}
}

// listSurvivors omits the survivors that follow a restore which newest, the newest registry, has undone.
func listSurvivors(reports []*survivorReport, newest *pb.SiteRegistry) (survivors []membership.Survivor) {
	for _, report := range reports {
		switch {
		case report.registry.GetFederationId() != newest.FederationId || raftgroup.IsUndoneIndex(report.registry.GetVersion(), newest):
		case report.replica == nil:
			survivors = append(survivors, membership.Survivor{Registry: report.registry})
		default:
			survivors = append(survivors, membership.Survivor{Registry: report.registry, State: report.replica.access})
		}
	}
	slices.SortStableFunc(survivors, func(a, b membership.Survivor) int { return cmp.Compare(b.Registry.Version, a.Registry.Version) })
	return survivors
}

func (r *restoration) mergeSurvivors(tx kv.Writer, entry kv.LogEntry, groups restoredGroups) error {
	sourceRegistry, err := membership.GetRegistry(groups[raftgroup.Access])
	if err != nil {
		return err
	}
	survivors := listSurvivors(r.reports, r.core.Trust.GetRegistry())
	siteChanges, err := membership.MergeSurvivors(tx, entry, sourceRegistry, survivors)
	if err != nil {
		return err
	}
	merger := &sharing.NameMerger{Tx: tx, Entry: entry, Source: sourceRegistry}
	merger.ContainsProject = func(otherState kv.Reader, other, restored *pb.Project) (bool, error) {
		index := slices.IndexFunc(r.reports, func(report *survivorReport) bool { return report.replica != nil && otherState == report.replica.access })
		return r.reports[index].replica.containsProject(r.ctx, other, groups, restored)
	}
	nameChanges, err := merger.MergeSurvivors(survivors)
	r.result.MergedChanges = append(r.result.MergedChanges, slices.Concat(siteChanges, nameChanges)...)
	return err
}

func (r *restoration) adaptAccess(tx kv.Writer, entry kv.LogEntry, groups restoredGroups) error {
	if err := r.mergeSurvivors(tx, entry, groups); err != nil {
		return err
	}
	restoredIndex, knownIndex := groups[raftgroup.Access].Applied.Index, max(r.options.afterIndex, getKnownIndex(r.reports))
	err := errors.Join(
		membership.RecordSkippedIndexes(tx, entry, restoredIndex, knownIndex, r.core.Trust.GetRegistry()),
		sharing.PrepareRestore(tx, entry),
		membership.PrepareRestore(tx, entry, r.core.Config.Site),
		keyepoch.PrepareRestore(tx, entry),
		membership.BeginHistory(tx, entry, principal.NewHistoryID(), restoredIndex))
	if err == nil {
		err = errors.Join(membership.RecordRestoringSite(tx, r.core.Config.Site), keyepoch.ExposeKeysAfterMerge(tx, groups[raftgroup.Access]))
	}
	if err == nil {
		r.registry, err = membership.GetRegistry(tx)
	}
	return cmp.Or(err, r.checkSiteID())
}

func (r *restoration) adaptDurability(tx kv.Writer, entry kv.LogEntry, groups restoredGroups) error {
	collections, err := sharing.ListCollections(groups[raftgroup.Access].Reader)
	if err := errors.Join(err, recovery.RecordCollectionRegions(tx, collections), groups.pinUnneededHolds(tx, entry)); err != nil {
		return err
	}
	// The backup predates the record of its own export.
	export, err := contentstate.NewExportCommand(tx, entry.Index, r.core.Trust.GetRegistry().GetRetentionPeriodNs())
	if err == nil {
		_, err = durability.ApplyCommands(tx, entry, export)
	}
	if err := errors.Join(err, recovery.PrepareRestore(tx, entry, groups[raftgroup.Durability].Applied.Index)); err != nil {
		return err
	}
	stores, inventories, err := r.core.collectInventories(r.ctx, tx, r.options.storeAddresses)
	if err != nil {
		return err
	}
	r.stores = stores
	if err := r.core.recoverTargets(r.ctx, tx, entry, stores, inventories, r.registry); err != nil {
		return err
	}
	return cmp.Or(r.ctx.Err(), r.checkSelection(tx, groups, inventories))
}
