package contentstate

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// SelectPrunedSnapshots returns those of snapshots, which ascend by ID, that rules release at nowNanos.
// The rules select among the complete snapshots, and from version.V3 on also among all: one file that
// stays unreadable makes every snapshot incomplete. The last snapshot, the retained ones and those that rules
// names are always kept.
// An unstable entry makes its snapshot incomplete, and keeps the last snapshot with a stable version of its path.
func SelectPrunedSnapshots(snapshots []*pb.Snapshot, rules *pb.PruneRules, nowNanos int64, activeVersion uint32) ([]*pb.Snapshot, error) {
	// Each rule keeps the last snapshot of its remainingCount latest periods.
	type rule struct {
		remainingCount   uint32
		layout           string
		lastPeriod       string
		countsIncomplete bool
	}
	keepers := []*rule{
		{remainingCount: rules.GetKeepLastCount()},
		{remainingCount: rules.GetKeepDailyCount(), layout: time.DateOnly},
		{remainingCount: rules.GetKeepMonthlyCount(), layout: "2006-01"},
	}
	if !slices.ContainsFunc(keepers, func(r *rule) bool { return r.remainingCount > 0 }) {
		return nil, errcode.New(errcode.Invalid, "a prune needs a rule that keeps at least one snapshot")
	}
	if activeVersion >= version.V3 {
		for _, keeper := range slices.Clone(keepers) {
			keepers = append(keepers, &rule{remainingCount: keeper.remainingCount, layout: keeper.layout, countsIncomplete: true})
		}
	}
	var pruned []*pb.Snapshot
	hasStableVersion := map[uint64]bool{}
	for i, snapshot := range slices.Backward(snapshots) {
		if snapshot.DeleteAfterNs != 0 {
			continue
		}
		isKept := i == len(snapshots)-1 || snapshot.RetainUntilNs > nowNanos ||
			activeVersion >= version.V5 && slices.Contains(rules.KeptSnapshotIds, snapshot.Id)
		for _, keeper := range keepers {
			period := time.Unix(0, snapshot.TimeNs).UTC().Format(keeper.layout)
			isNewPeriod := keeper.layout == "" || period != keeper.lastPeriod
			isCounted := keeper.countsIncomplete || snapshot.Counts.GetMissingCount() == 0 && len(snapshot.Counts.GetUnstableCounts()) == 0
			if isCounted && keeper.remainingCount > 0 && isNewPeriod {
				keeper.remainingCount--
				keeper.lastPeriod, isKept = period, true
			}
		}
		if isKept {
			for id := range snapshot.Counts.GetUnstableCounts() {
				hasStableVersion[id] = true
			}
		} else if !hasStableVersion[snapshot.Id] {
			pruned = append(pruned, snapshot)
		}
	}
	slices.Reverse(pruned)
	return pruned, nil
}

func (u *collectionUpdate) pruneSnapshots(command *pb.PruneSnapshotsCommand) error {
	if command.ElapsedDeleteAfterNs != 0 {
		snapshots, err := listPrunedSnapshots(u.Tx, u.collectionID, command.ElapsedDeleteAfterNs)
		if err != nil {
			return err
		}
		return u.releaseSnapshots(snapshots, 0)
	}
	if command.RetentionPeriodNs <= 0 {
		return errcode.New(errcode.Invalid, "retention_period_ns is %d; expected a positive value", command.RetentionPeriodNs)
	}
	snapshots, err := ListSnapshots(u.Tx, u.collectionID)
	if err != nil {
		return err
	}
	if u.Result.Snapshot.Snapshots, err = SelectPrunedSnapshots(snapshots, command.Rules, u.Entry.TimeNanos, u.Entry.Version); err != nil {
		return err
	}
	return u.releaseSnapshots(u.Result.Snapshot.Snapshots, command.RetentionPeriodNs)
}

func (u *collectionUpdate) releaseSnapshots(snapshots []*pb.Snapshot, retentionPeriodNanos int64) error {
	if len(snapshots) == 0 {
		return nil
	}
	deleteAfterNanos := u.getDeletionTime(retentionPeriodNanos)
	for _, snapshot := range snapshots {
		snapshot.DeleteAfterNs = deleteAfterNanos
		if err := u.saveSnapshot(u.collectionID, snapshot); err != nil {
			return err
		}
	}
	return u.scheduleSweep(u.collectionID, deleteAfterNanos)
}

// undoPrunes keeps each pruned snapshot that still exists. A sweep deletes a snapshot before any of its entries.
func (u *collectionUpdate) undoPrunes() error {
	snapshots, err := ListSnapshots(u.Tx, u.collectionID)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		if snapshot.DeleteAfterNs == 0 {
			continue
		}
		snapshot.DeleteAfterNs = 0
		u.Result.Snapshot.Snapshots = append(u.Result.Snapshot.Snapshots, snapshot)
		if err := u.saveSnapshot(u.collectionID, snapshot); err != nil {
			return err
		}
	}
	return nil
}
