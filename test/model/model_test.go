// Package model compares a federation of real processes with a model of snapshots, projects and tags.
//
// A round edits the owner's tree, runs concurrent commands while nodes and commands are killed, and
// then restores what they saved. Readers fetch throughout. A seed determines the choices, but not the
// timing of the processes:
//
//	go test ./test/model -timeout 0 -first-seed 100 -seed-count 20 -round-count 50
package model

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/filetree"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed")
	seedCount  = flag.Uint64("seed-count", 1, "the number of seeds, each on a federation of its own")
	roundCount = flag.Int("round-count", 18, "the rounds of each seed")
)

const (
	siteCount  = 5
	ownerSite  = "site01"
	readerSite = "site02"
	collection = "data"
	project    = "study"
	// maxCommandDelay spreads commands and kills over about the duration of a command.
	maxCommandDelay = 300 * time.Millisecond
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// run is the state of one seed. Only the test's goroutine uses random and changes the fields.
type run struct {
	*simtest.Federation
	t           *testing.T
	random      *rand.Rand
	startTime   time.Time
	editor      filetree.Editor
	blockEditor filetree.BlockEditor
	// source is the owner's tree, which is constant while commands run.
	source filetree.Tree
	// A snapshot records the root as an ancestor, although a restore leaves its output directory alone.
	sourceRoot, protectedRoot filetree.Entry
	snapshots                 map[uint64]snapshot
	listedSnapshots           map[uint64]listedSnapshot
	history                   projectHistory
	// projectTree and tagTrees are the results of the last verification.
	projectTree              filetree.Tree
	tagTrees                 map[string]filetree.Tree
	addedPaths, removedPaths []string
	// openedFiles has the files of each tag by path, as reader resolved them before any withdrawal.
	reader      *client.Client
	openedFiles map[string]map[string]*client.File
}

func TestRandomHistoriesRestoreExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := startRun(t, seed)
			for round := range *roundCount {
				r.logEvent("round %d", round)
				r.runRound(round)
			}
			r.injectPromisedFailure()
			r.verifySnapshots(slices.Sorted(maps.Keys(r.snapshots)))
			r.verifyProject()
		})
	}
}

func startRun(t *testing.T, seed uint64) *run {
	topology := sim.NewTopology(siteCount)
	// The short retention period turns a wrong release into a loss during the run.
	topology.RoundTripMS, topology.RetentionPeriod = new(5.0), "1s"
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(3)
	}
	r := &run{Federation: simtest.Start(t, topology), t: t, startTime: time.Now()}
	r.random = rand.New(rand.NewPCG(seed, 0))
	r.editor = filetree.Editor{Root: filepath.Join(r.PublishRoot, collection), Random: rand.New(rand.NewPCG(seed, 1))}
	require.NoError(t, r.editor.CreateTree(25))
	r.blockEditor.Directory = filepath.Join(r.editor.Root, filetree.TopDirectories[0])
	r.blockEditor.Random = rand.New(rand.NewPCG(seed, 2))
	require.NoError(t, r.blockEditor.CreateFiles())
	reader, err := client.Open(r.GetUserProfile(readerSite), client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	r.reader, r.openedFiles = reader, map[string]map[string]*client.File{}
	r.listedSnapshots = map[uint64]listedSnapshot{}
	r.editSource(0)
	require.NoError(t, r.publishSource(0))
	r.RunAsUser(t, ownerSite, "project", "create", project)
	r.RunAsUser(t, ownerSite, "grant", project, sim.GetUser(readerSite))
	require.NoError(t, r.newAddTask(filetree.TopDirectories[0])(0))
	require.NoError(t, r.protectProject())
	r.verifyProject()
	return r
}

// task is a command with its retries. It kills the first attempt after killDelay, unless that is 0.
type task func(killDelay time.Duration) error

func (r *run) runRound(round int) {
	stopReaders := r.startReaders()
	defer stopReaders()
	r.editSource(3 + r.random.IntN(8))
	plan := r.drawSnapshotPlan()
	tasks := r.getSnapshotTasks(plan)
	// In every third round nothing but protect scans the tree.
	if round%3 > 0 {
		tasks = append(tasks, r.drawProjectTasks(round)...)
	}
	if round%3 == 2 {
		tasks = append(tasks, r.publishSource)
	}
	if round%2 == 1 {
		tasks = append(tasks, r.compactCollection)
	}
	r.runConcurrently(append(tasks, r.drawCrashTask()))
	if plan.unprotectPath != nil {
		r.unpinOldVersions(*plan.unprotectPath)
	}
	require.NoError(r.t, r.protectProject())
	stopReaders()
	r.history.endPendingCommands(r.getTime())

	r.verifySnapshots(r.updateSnapshots(plan))
	r.verifyProject()
	r.verifySharedDirectory()
}

func (r *run) editSource(editCount int) {
	for range editCount {
		description, err := r.editor.ApplyEdit()
		require.NoError(r.t, err, description)
		r.logEvent("%s", description)
	}
	for range editCount / 3 {
		require.NoError(r.t, r.blockEditor.ApplyEdit())
	}
	var err error
	r.source, err = filetree.Read(r.editor.Root)
	require.NoError(r.t, err)
	r.sourceRoot, err = filetree.ReadEntry(r.editor.Root)
	require.NoError(r.t, err)
}

func (r *run) publishSource(killDelay time.Duration) error {
	return r.retryCommand(killDelay, []string{"publish", r.editor.Root, "--name", collection}, isSuccess)
}

func (r *run) compactCollection(killDelay time.Duration) error {
	return r.retryCommand(killDelay, []string{"compact", collection}, isSuccess)
}

// runConcurrently starts each task after a random delay, and has a quarter of them killed once.
func (r *run) runConcurrently(tasks []task) {
	var group errgroup.Group
	for _, runTask := range tasks {
		startDelay, killDelay := r.drawDelay(), r.drawDelay()
		if r.random.IntN(4) > 0 {
			killDelay = 0
		}
		group.Go(func() error {
			time.Sleep(startDelay)
			return runTask(killDelay)
		})
	}
	require.NoError(r.t, group.Wait())
}

// drawCrashTask kills and restarts the owner's agent, some cores, all cores, or nothing.
func (r *run) drawCrashTask() task {
	var processes []string
	switch r.random.IntN(6) {
	case 0, 1:
		processes = []string{ownerSite + "-agent"}
	case 2:
		processes = []string{ownerSite + "-core", fmt.Sprintf("site%02d-core", 2+r.random.IntN(siteCount-1))}
	case 3:
		for index := range siteCount {
			processes = append(processes, fmt.Sprintf("site%02d-core", index+1))
		}
	}
	return func(time.Duration) (err error) {
		r.logEvent("kill %v", processes)
		for _, process := range processes {
			err = errors.Join(err, r.KillTarget(r.t.Context(), process))
		}
		for _, process := range processes {
			err = errors.Join(err, r.StartTarget(r.t.Context(), process))
		}
		return err
	}
}

// injectPromisedFailure destroys the owner's site and another, and a disk of any kind at the rest.
func (r *run) injectPromisedFailure() {
	// A restarted voter needs more than a majority to vote again, so the cores must have recovered.
	simtest.WaitUntil(r.t, r.requireAllVoters)
	status, err := r.GetStatus()
	require.NoError(r.t, err)
	destroyedIndex := 1 + r.random.IntN(siteCount-1)
	for index, site := range status.Sites {
		if index == 0 || index == destroyedIndex {
			r.logEvent("destroy %s", site.Name)
			require.NoError(r.t, r.DestroyTarget(r.t.Context(), site.Name))
			continue
		}
		disk := drawItem(r.random, site.Disks)
		r.logEvent("wipe %s", disk.Path)
		require.NoError(r.t, r.WipeDisk(site.Name, disk.ID))
	}
}

func (r *run) requireAllVoters() error {
	var health struct{ Voters []string }
	if err := r.RunJSON(r.t.Context(), r.GetAdminProfile(ownerSite), &health, "status"); err != nil {
		return err
	}
	if len(health.Voters) < siteCount {
		return fmt.Errorf("the voters are %v, expected %d", health.Voters, siteCount)
	}
	return nil
}

// startReaders fetches random snapshots, tags and the project until the returned function is called.
func (r *run) startReaders() (stop func()) {
	var readers []func()
	for _, tag := range append(slices.Sorted(maps.Keys(r.tagTrees)), "", "") {
		readers = append(readers, func() { r.fetchProject(tag, "auto") })
	}
	if ids := slices.Sorted(maps.Keys(r.snapshots)); len(ids) > 0 {
		id := drawItem(r.random, ids)
		expected := r.snapshots[id]
		readers = append(readers, func() {
			// A concurrent prune or unprotect may fail the fetch.
			if result := r.fetchSnapshot("--snapshot", fmt.Sprint(id)); result.err == nil {
				r.reportDifferences(result, filetree.ListDifferences(expected.tree, result.tree))
			}
		})
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	var group sync.WaitGroup
	for range 2 {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		group.Go(func() {
			for ctx.Err() == nil {
				drawItem(random, readers)()
				time.Sleep(time.Duration(random.Int64N(int64(maxCommandDelay))))
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *run) getTime() int64 { return int64(time.Since(r.startTime)) }

func (r *run) logEvent(format string, arguments ...any) {
	fmt.Fprintf(r.t.Output(), "%7.3f %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *run) drawDelay() time.Duration {
	return 1 + time.Duration(r.random.Int64N(int64(maxCommandDelay)))
}

// drawSubtree returns the root, a top directory or any path of tree.
func (r *run) drawSubtree(tree filetree.Tree) string {
	anyPath := drawItem(r.random, append(tree.ListPaths(), ""))
	return drawItem(r.random, []string{"", drawItem(r.random, filetree.TopDirectories), anyPath})
}

func drawItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }
