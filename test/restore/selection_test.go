package restore_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// spliceBackups returns a backup with the access group of accessPath, and the other groups of otherPath.
func (f *federation) spliceBackups(accessPath, otherPath string) string {
	summary, err := backup.ReadSummary(accessPath)
	require.NoError(f.t, err)
	path := filepath.Join(f.t.TempDir(), "spliced")
	_, err = backup.WriteFile(path, summary.Header, func(send func(*pb.RaftSnapshotChunk) error) error {
		err := backup.SendGroup(accessPath, raftgroup.Access, send)
		for group := raftgroup.Durability; group < summary.Header.GroupCount; group++ {
			err = errors.Join(err, backup.SendGroup(otherPath, group, send))
		}
		return err
	}, math.MaxInt64)
	require.NoError(f.t, err)
	return path
}

// readRestoredGroup calls read with a group of the stopped core of site, which it resets.
func (f *federation) readRestoredGroup(site string, group raftgroup.ID, read func(kv.Reader)) {
	var reset struct {
		Roots []string `json:"moved_to"`
	}
	require.NoError(f.t, f.runAdminCommand(site, &reset, "core", "reset", "--config", f.getConfigPath(site, "core")))
	replica := &consensus.ResetReplica{Root: reset.Roots[0], Machines: make([]kv.ApplyFunc, group+1)} // Its log is empty.
	require.NoError(f.t, replica.ReadGroup(group, func(state kv.Reader, _ *pb.RaftAppliedState) error {
		read(state)
		return nil
	}))
}

func TestRestoreChecksEachGroupAgainstAccess(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, 2)
	f.WriteFiles(t, "survey", map[string][]byte{"later": []byte("later")})
	f.saveCollection("survey")
	f.RunAsUser(t, owner, "project", "create", "study")
	var backups []string
	for _, path := range []string{"file", "later"} {
		f.RunAsUser(t, owner, "project", "add", "study", "survey:"+path)
		f.RunAsUser(t, owner, "project", "tag", "study", path)
		backups = append(backups, f.takeBackup())
	}
	f.resetCores()
	f.deleteResetReplicas(owner)
	restore := []string{"core", "restore", "--config", f.getConfigPath(owner, "core")}

	refusal := f.RequireExit(t, 1, f.GetAdminProfile(owner), append(restore, f.spliceBackups(backups[1], backups[0]))...)
	require.Contains(t, string(refusal.Stderr), `lacks files of the projects ["study"]`)

	f.RunAsAdmin(t, owner, append(restore, f.spliceBackups(backups[0], backups[1]), "--allow-data-loss")...)
	isPinned := map[string]bool{}
	f.readRestoredGroup(owner, raftgroup.Durability, func(state kv.Reader) {
		sets, err := contentstate.ListHoldSets(state)
		require.NoError(t, err)
		collectionID := sets[0].CollectionIds[0]
		require.NoError(t, contentstate.ScanHolds(state, sets[0].ProjectId, collectionID, nil, func(path, hash []byte) error {
			durableCopy, err := contentstate.GetCopy(state, collectionID, path, hash)
			isPinned[string(path)] = durableCopy.GetIsPinned()
			return err
		}))
	})
	require.Equal(t, map[string]bool{"file": false, "later": true}, isPinned)
}

func TestRestoreTakesLimitsAndDiskRemovalsFromTheBackupOfAnotherCore(t *testing.T) {
	t.Parallel()
	const survivor = "site03"
	f := startFederation(t, 5, 3)
	older := f.takeBackup()
	f.saveCollection("later")
	f.RunAsAdmin(t, survivor, "site", "set", survivor, "--pledge", "123456789")
	listDisksInUse := func() (ids []string) {
		for _, disk := range simtest.DecodeLines[struct{ ID, State string }](t, f.RunAsAdmin(t, survivor, "disk", "list", "--json")) {
			if disk.State != "evacuating" && disk.State != "removed" {
				ids = append(ids, disk.ID)
			}
		}
		return ids
	}
	diskIDs := listDisksInUse()
	f.RunAsAdmin(t, survivor, "disk", "remove", diskIDs[0])
	configuration, err := config.LoadNode(f.getConfigPath(survivor, "core"))
	require.NoError(t, err)
	archived := filepath.Join(configuration.StateDirectories[0], "backups", "99-20270101T000000Z.backup")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(archived), 0o700), os.Rename(f.takeBackup(), archived)))

	f.resetCores()
	f.deleteResetReplicas(owner)
	require.NoError(t, f.StartTarget(t.Context(), survivor+"-core"))
	var restored struct{ Sources map[string]string }
	require.NoError(t, restoretest.RestoreBackup(t, f.Federation, restoretest.Request{Site: owner, BackupPath: older}).DecodeJSON(&restored))
	require.Equal(t, fmt.Sprintf("the backup %q of the core of %s", archived, survivor), restored.Sources["durability"])
	f.forEachSite(func(site string) error { return f.StartTarget(t.Context(), site) })
	restoretest.ConfirmEverything(t, f.Federation)
	f.waitUntilReadable("later")
	require.Contains(t, string(f.RunAsAdmin(t, owner, "status", "--json").Stdout), ":123456789")
	require.Equal(t, diskIDs[1:], listDisksInUse())
}

func TestUncommittedEntriesOfADeposedLeaderAreNotRestored(t *testing.T) {
	t.Parallel()
	f, ctx := startFederation(t, 5, 2), t.Context()
	var leader string
	simtest.WaitUntil(t, func() error {
		var status struct{ Groups []struct{ Leader string } }
		if err := f.runAdminCommand(owner, &status, "core", "status"); err != nil {
			return err
		} else if leader = status.Groups[raftgroup.Access].Leader; leader == "" {
			return errors.New("the access group has no leader")
		}
		return nil
	})
	survivor := map[bool]string{true: "site02", false: owner}[leader == owner]
	f.RunAsUser(t, leader, "project", "create", "earlier")
	require.NoError(t, f.ReplacePartitions([]string{leader}))
	var creations sync.WaitGroup
	for number := range 8 {
		creations.Go(func() {
			_, err := f.RunCommand(ctx, f.GetUserProfile(leader), "project", "create", fmt.Sprint("uncommitted", number), "--timeout", "2s")
			assert.Error(t, err)
		})
	}
	creations.Wait()
	f.RunAsUser(t, survivor, "project", "create", "committed")
	f.forEachSite(func(site string) error {
		if site == survivor {
			return nil
		}
		return f.KillTarget(ctx, site+"-core")
	})
	require.NoError(t, f.HealPartitions())
	var reset struct {
		Roots []string `json:"moved_to"`
	}
	require.NoError(t, f.runAdminCommand(leader, &reset, "core", "reset", "--config", f.getConfigPath(leader, "core")))
	simtest.WaitUntil(t, func() error { // The survivor notices the loss of the majority.
		return f.runAdminCommand(leader, &struct{}{},
			"core", "restore", reset.Roots[0], "--config", f.getConfigPath(leader, "core"), "--allow-data-loss")
	})
	require.NoError(t, f.KillTarget(ctx, survivor+"-core"))
	f.forEachSite(func(site string) (err error) {
		if site != leader {
			err = f.runAdminCommand(site, &struct{}{}, "core", "reset", "--config", f.getConfigPath(site, "core"))
		}
		return errors.Join(err, f.StartTarget(ctx, site+"-core"))
	})
	restoretest.ConfirmEverything(t, f.Federation)
	f.RunAsUser(t, survivor, "project", "show", "committed")
	listed := string(f.RunAsUser(t, leader, "ls").Stdout)
	require.Contains(t, listed, "earlier")
	require.NotContains(t, listed, "uncommitted")
}
