package model

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// snapshot is the model of a committed snapshot.
type snapshot struct {
	tree filetree.Tree
	// released has the entries that an unprotect may have released. A restore may fail for them alone.
	released filetree.Tree
}

// applyProtect returns the snapshot that follows s when subtree of source is protected.
func (s snapshot) applyProtect(subtree string, source filetree.Tree) snapshot {
	// An ancestor is a directory now, and its other entries carry over.
	isScanned := func(path string, _ filetree.Entry) bool {
		return filetree.IsWithin(path, subtree) || filetree.IsWithin(subtree, path)
	}
	isCarriedOver := func(path string, entry filetree.Entry) bool { return !isScanned(path, entry) }
	next := snapshot{s.tree.SelectEntries(isCarriedOver), s.released.SelectEntries(isCarriedOver)}
	maps.Copy(next.tree, source.SelectEntries(isScanned))
	return next
}

func (s snapshot) applyUnprotect(subtree string) snapshot {
	released := s.tree.SelectSubtree(subtree)
	maps.Copy(released, s.released)
	return snapshot{s.tree, released}
}

// listDifferences requires the exact tree, except that a failed restore may omit released entries.
func (s snapshot) listDifferences(restore attempt) []string {
	if restore.err == nil {
		return filetree.ListDifferences(s.tree, restore.tree)
	}
	if len(s.released) == 0 {
		return requireSuccess(restore)
	}
	return filetree.ListDifferences(s.tree.SelectEntries(func(path string, _ filetree.Entry) bool {
		_, isReleased := s.released[path]
		_, isRestored := restore.tree[path]
		return isRestored || !isReleased
	}), restore.tree)
}

// snapshotPlan has the concurrent commands of a round. With at most three, and a constant source, the
// paths in 'snapshot list' and the acknowledged IDs determine every new snapshot.
type snapshotPlan struct {
	protectPaths []string
	// acknowledgedIDs are the results of protectPaths.
	acknowledgedIDs []uint64
	unprotectPath   *string
	// keepCount is that of a prune, or 0.
	keepCount int
}

func (r *run) drawSnapshotPlan() *snapshotPlan {
	plan := &snapshotPlan{protectPaths: []string{r.drawSubtree(r.source)}}
	if len(r.snapshots) > 0 && r.random.IntN(5) == 0 {
		plan.unprotectPath = new(r.drawSubtree(r.snapshots[r.getLastSnapshotID()].tree))
	}
	if len(r.snapshots) > 0 && r.random.IntN(4) == 0 {
		plan.keepCount = 1 + r.random.IntN(6)
	}
	if r.random.IntN(2) == 0 && (plan.unprotectPath == nil || plan.keepCount == 0) {
		plan.protectPaths = append(plan.protectPaths, r.drawSubtree(r.source))
	}
	plan.acknowledgedIDs = make([]uint64, len(plan.protectPaths))
	return plan
}

func (r *run) getLastSnapshotID() uint64 {
	return slices.Max(append(slices.Collect(maps.Keys(r.snapshots)), 0))
}

func (r *run) getSnapshotTasks(plan *snapshotPlan) []task {
	var tasks []task
	addTask := func(isFinal func(attempt) bool, arguments ...string) {
		tasks = append(tasks, func(killDelay time.Duration) error {
			return r.retryCommand(killDelay, arguments, isFinal)
		})
	}
	for index, path := range plan.protectPaths {
		addTask(func(result attempt) bool {
			var output struct {
				SnapshotID uint64 `json:"snapshot_id"`
			}
			isFinal := result.err == nil && result.DecodeJSON(&output) == nil
			plan.acknowledgedIDs[index] = output.SnapshotID
			return isFinal
		}, "protect", collection+":"+path)
	}
	if plan.unprotectPath != nil {
		// It is refused for a path without copies, and for the versions that a tag holds.
		addTask(func(result attempt) bool { return result.ExitCode >= 0 && result.ExitCode != exitUnavailable },
			"unprotect", collection+":"+*plan.unprotectPath)
	}
	if plan.keepCount > 0 {
		addTask(isSuccess, "snapshot", "prune", collection, "--keep-last", fmt.Sprint(plan.keepCount))
	}
	return tasks
}

// listedSnapshot is a line of 'snapshot list'.
type listedSnapshot struct {
	ID       uint64
	Time     string
	Path     string
	PathHex  string `json:"path_hex"`
	Complete bool
}

func (r *run) listSnapshots() (listing []listedSnapshot) {
	require.NoError(r.t, r.retryCommand(0, []string{"snapshot", "list", collection}, func(result attempt) bool {
		listing = simtest.DecodeLines[listedSnapshot](r.t, result.CommandResult)
		return result.err == nil
	}))
	return listing
}

// updateSnapshots checks the list of snapshots after plan, and advances the model. It returns the IDs
// to restore: the new ones, the acknowledged ones and a random one.
func (r *run) updateSnapshots(plan *snapshotPlan) (ids []uint64) {
	listing, previousID := r.listSnapshots(), r.getLastSnapshotID()
	r.logEvent("snapshots %+v", listing)
	require.NotEmpty(r.t, listing)
	r.checkPrune(plan, listing)
	updated, last := map[uint64]snapshot{}, r.snapshots[previousID]
	for index, listed := range listing {
		require.True(r.t, index == 0 || listed.ID > listing[index-1].ID, "the IDs do not increase")
		model, isKnown := r.snapshots[listed.ID]
		require.Equal(r.t, listed.ID <= previousID, isKnown, "snapshot %d was not in the last listing", listed.ID)
		if !isKnown {
			rawPath, err := hex.DecodeString(listed.PathHex)
			require.NoError(r.t, err)
			path := cmp.Or(string(rawPath), listed.Path)
			require.Contains(r.t, plan.protectPaths, path, "the path of snapshot %d", listed.ID)
			mayBeReleased := plan.unprotectPath != nil || len(last.released) > 0
			require.True(r.t, listed.Complete || mayBeReleased, "snapshot %d is incomplete", listed.ID)
			model = last.applyProtect(path, r.source)
			isUnchanged := maps.Equal(model.tree, last.tree) && r.sourceRoot == r.protectedRoot
			require.False(r.t, isUnchanged && !mayBeReleased, "snapshot %d equals its predecessor", listed.ID)
			r.protectedRoot = r.sourceRoot
			ids = append(ids, listed.ID)
		}
		for index, path := range plan.protectPaths {
			if listed.ID >= plan.acknowledgedIDs[index] {
				model = model.applyProtect(path, r.source)
				ids = append(ids, listed.ID)
			}
		}
		last = model
		if plan.unprotectPath != nil {
			model = model.applyUnprotect(*plan.unprotectPath)
		}
		updated[listed.ID], r.listedSnapshots[listed.ID] = model, listed
	}
	r.snapshots = updated
	for _, id := range plan.acknowledgedIDs {
		require.GreaterOrEqual(r.t, id, max(1, previousID), "the snapshot_id of a protect")
	}
	ids = append(ids, drawItem(r.random, listing).ID)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// checkPrune requires that a snapshot is gone only if a prune kept enough later complete ones, or if it
// was incomplete and not the last. It must be gone if enough later ones existed before the prune.
func (r *run) checkPrune(plan *snapshotPlan, listing []listedSnapshot) {
	previousID := r.getLastSnapshotID()
	for _, id := range append(slices.Sorted(maps.Keys(r.snapshots)), plan.acknowledgedIDs...) {
		isListed, laterCount, earlierRoundsLaterCount := false, 0, 0
		for _, listed := range listing {
			isListed = isListed || listed.ID == id
			if listed.ID > id && listed.Complete {
				laterCount++
				if listed.ID <= previousID {
					earlierRoundsLaterCount++
				}
			}
		}
		if !isListed {
			old, wasListed := r.listedSnapshots[id]
			isUncounted := wasListed && !old.Complete && id < listing[len(listing)-1].ID
			require.True(r.t, plan.keepCount > 0 && (laterCount >= plan.keepCount || isUncounted), "snapshot %d is gone", id)
		} else if plan.keepCount > 0 {
			require.Less(r.t, earlierRoundsLaterCount, plan.keepCount, "snapshot %d was not pruned", id)
		}
	}
}

func (r *run) fetchSnapshot(flag, value string) attempt {
	return r.fetchTree(ownerSite, collection+":", "", flag, value, "--source", "durable")
}

// verifySnapshots selects the snapshots with odd IDs by their time, unless the next has the same.
func (r *run) verifySnapshots(ids []uint64) {
	for _, id := range ids {
		flag, value := "--snapshot", fmt.Sprint(id)
		if id%2 == 1 && r.listedSnapshots[id].Time != r.listedSnapshots[id+1].Time {
			flag, value = "--at", r.listedSnapshots[id].Time
		}
		r.retryFetch(func() attempt { return r.fetchSnapshot(flag, value) }, r.snapshots[id].listDifferences)
	}
	r.stopAfterFailure()
}

// verifySharedDirectory fetches a snapshot into one directory with concurrent commands, some of which
// are killed and run again. Each exit code 0 must find every file complete, and the last the exact tree.
func (r *run) verifySharedDirectory() {
	id, directory := r.getLastSnapshotID(), r.t.TempDir()
	if len(r.snapshots[id].released) > 0 {
		return
	}
	expected := r.snapshots[id].tree
	arguments := []string{"fetch", collection + ":", directory, "--snapshot", fmt.Sprint(id), "--overwrite"}
	runFetch := func(killDelay time.Duration) error {
		return r.retryCommand(killDelay, arguments, func(result attempt) bool {
			if result.err == nil {
				r.reportDifferences(result, listFileDifferences(expected, directory))
			} else if result.ExitCode > 0 && result.ExitCode != exitUnavailable {
				r.t.Errorf("%s\nexpected a fetch to wait for the others", result)
			}
			return result.err == nil
		})
	}
	r.runConcurrently([]task{runFetch, runFetch, runFetch, runFetch})
	require.NoError(r.t, runFetch(0))
	actual, err := filetree.Read(directory)
	require.NoError(r.t, err)
	require.Empty(r.t, strings.Join(filetree.ListDifferences(expected, actual), "\n"), "%q", arguments)
	require.NoError(r.t, os.RemoveAll(directory))
	r.stopAfterFailure()
}

// listFileDifferences ignores what running fetches change: temporary files, and so directories.
func listFileDifferences(expected filetree.Tree, directory string) []string {
	expected = expected.SelectEntries(func(_ string, entry filetree.Entry) bool { return !entry.Mode.IsDir() })
	actual := filetree.Tree{}
	for path := range expected {
		if entry, err := filetree.ReadEntry(directory + "/" + path); err == nil {
			actual[path] = entry
		}
	}
	return filetree.ListDifferences(expected, actual)
}
