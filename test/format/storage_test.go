package format

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// createStorageLog records the life of an archived copy, an undone prune, and a quota.
func createStorageLog(t *testing.T, durabilityState *pb.RaftAppliedState) *recordedLog {
	log, driver := newDrivenLog(t, "storage", durabilityState)
	execute := func(command *pb.DurabilityCommand) *pb.DurabilityResult {
		result, err := driver.Execute(command)
		require.NoError(t, err)
		return result
	}
	file := &pb.FileVersion{CollectionId: 1, Path: []byte("run/file"), Hash: bytes.Repeat([]byte{1}, 32), Size: 1}
	parent := &pb.FileVersion{Path: []byte("run"), Hash: file.Hash, Type: pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY}
	require.NoError(t, driver.SavePrunedFile(file))
	archive := &pb.ArchiveVersionsCommand{Files: []*pb.FileVersion{parent, file}, SnapshotId: 1}
	_, err := driver.ChangeSnapshots(1, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_UndoPrunes{UndoPrunes: &pb.Empty{}}},
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_ArchiveVersions{ArchiveVersions: archive}})
	require.NoError(t, err)

	owner := &pb.CollectionOwner{CollectionId: 2, Owner: "alice@site01", AccessIndex: 1}
	execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_SyncUsage{SyncUsage: &pb.SyncUsageCommand{Owners: []*pb.CollectionOwner{owner}}}})
	for _, name := range []string{owner.Owner, "site01"} {
		execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_SetQuota{SetQuota: &pb.SetQuotaCommand{
			Request: &pb.SetQuotaRequest{Name: name, Quota: &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_BYTES, Bytes: 1}}, ActorSite: "site01",
			Rule: &pb.ApprovalRule{EligibleSites: []string{"site01"}, RequiredCount: 1, LifetimeNs: 1},
		}}})
	}
	for _, mayExceedQuota := range []bool{false, true} {
		command, err := driver.PlanReservation(driver.Reader, 2, owner.CollectionId, 1000)
		require.NoError(t, err)
		command.GetReserveStripes().Owner, command.GetReserveStripes().MayExceedQuota = owner, mayExceedQuota
		_, err = driver.Execute(command)
		require.Equal(t, mayExceedQuota, err == nil, err)
	}

	const release = pb.CopyAction_COPY_ACTION_RELEASE
	for i, update := range []*pb.UpdateCopiesCommand{
		{Action: release}, {Action: release, EndsArchive: true}, {Action: pb.CopyAction_COPY_ACTION_RESTORE}, {Action: release},
		{Action: release, EndsArchive: true}, {Action: pb.CopyAction_COPY_ACTION_DELETE},
	} {
		update.Files, update.RetentionPeriodNs = []*pb.FileVersion{file}, 1
		result := execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}})
		require.Equal(t, update.Action == release && !update.EndsArchive, len(result.ArchivedIndexes) == 1, "update %d", i)
	}
	return log
}
