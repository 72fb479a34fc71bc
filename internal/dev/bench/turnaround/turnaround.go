// Package turnaround runs the main job through the command line on a simulated federation: publish,
// grant, protect, fetch from the origin, lose two sites and a disk at every other site, and restore.
// It compares every byte of each fetch with the source.
package turnaround

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/fetch/destination"
)

const (
	collectionName = "dataset"
	projectName    = "study"
	minSiteCount   = 5
)

// Job is one run. The first site of the topology is the origin and the last the collaborator.
type Job struct {
	Federation *sim.Federation
	// DataDirectory is under the federation's publish root.
	DataDirectory string
	// OutputDirectory receives the fetched files, and must not exist.
	OutputDirectory string
	// IsOtherRelease is set if the federation runs another binary, such as 35c7da3, which neither syncs
	// fetched files nor has --preserve-modes. Each fetch then includes a sync of its file system.
	IsOtherRelease bool
	// HasSecondRound changes the files in DataDirectory after the fetch, and protects and restores those too.
	HasSecondRound bool
	// Seed selects the disks that are wiped, and the changes.
	Seed uint64
	// Load, if set, runs during the whole job.
	Load    *indexload.Load
	Failure Failure
	// ReportPhase and ReportEvent are called as the job proceeds.
	ReportPhase func(Phase)
	ReportEvent func(string)

	origin, collaborator string
	// secondLostSite is empty until a site besides the origin has been chosen.
	secondLostSite string
	result         Result
}

// Run executes the job on the running federation, of which it destroys two sites.
func (j *Job) Run(ctx context.Context) (Result, error) {
	if j.Load == nil {
		return j.runPhases(ctx)
	}
	stop, loadResult := make(chan struct{}), make(chan indexload.Result)
	go func() { loadResult <- j.Load.Run(ctx, stop) }()
	result, err := j.runPhases(ctx)
	close(stop)
	result.Load = new(<-loadResult)
	return result, err
}

// maxKeptOutputSize is the largest output of the fetch, in bytes, that stays until the end. After a deletion, ext4
// without a journal searches past each freed inode whenever the restore creates a file, which doubles its CPU time.
const maxKeptOutputSize = 16 << 30

func (j *Job) runPhases(ctx context.Context) (Result, error) {
	topology, err := j.Federation.GetTopology()
	if err != nil {
		return Result{}, err
	}
	if len(topology.Sites) < minSiteCount {
		return Result{}, errcode.New(errcode.Invalid, "the main job needs %d sites; the topology has %d", minSiteCount, len(topology.Sites))
	}
	collaboratorIndex := len(topology.Sites) - 1
	j.origin, j.collaborator = topology.Sites[0].Name, topology.Sites[collaboratorIndex].Name
	owner := j.Federation.GetUserProfile(j.origin)

	var published, protected struct {
		FileCount   uint64 `json:"file_count"`
		TotalBytes  uint64 `json:"total_bytes"`
		StripeCount uint64 `json:"stripe_count"`
		StoredBytes uint64 `json:"stored_bytes"`
	}
	// A fetch's syncfs would otherwise also write a dataset that has just been generated.
	if err := syncFileSystem(j.DataDirectory); err != nil {
		return j.result, err
	}
	if err := j.runPhase(ctx, "publish", owner, &published, []string{"publish", j.DataDirectory, "--name", collectionName}); err != nil {
		return j.result, err
	}
	j.result.FileCount, j.result.TotalBytes = published.FileCount, published.TotalBytes
	if err := j.runPhase(ctx, "grant", owner, &struct{}{}, j.listGrantCommands(projectName)...); err != nil {
		return j.result, err
	}
	if err := j.runPhase(ctx, "protect", owner, &protected, []string{"protect", collectionName + ":"}); err != nil {
		return j.result, err
	}
	fetchSource := "origin"
	if j.Failure.Role == "origin" {
		fetchSource = "auto"
	}
	fetch, err := j.fetchAndCompare(ctx, "fetch", projectName, fetchSource, j.DataDirectory)
	if err != nil {
		return j.result, err
	}
	firstVersionDirectory := j.DataDirectory
	if j.HasSecondRound {
		firstVersionDirectory, err = j.getFetchedDirectory("fetch"), j.protectSecondRound(ctx, owner)
	} else if j.result.TotalBytes > maxKeptOutputSize {
		err = os.RemoveAll(j.getFetchedDirectory("fetch"))
	}
	if err != nil {
		return j.result, err
	}
	if err := j.destroySitesAndDisks(ctx); err != nil {
		return j.result, err
	}
	restore, err := j.fetchAndCompare(ctx, "restore", projectName, "auto", firstVersionDirectory)
	if round := j.result.SecondRound; round != nil && err == nil {
		round.Restore, err = j.fetchAndCompare(ctx, "restore2", secondProjectName, "auto", j.DataDirectory)
	}
	if err != nil {
		return j.result, err
	}
	j.result.Phases = append(j.result.Phases, fetch, restore)
	j.result.StripeCount, j.result.StoredBytes = protected.StripeCount, protected.StoredBytes
	j.result.computeTotals(topology.GetBytesPerSecond(0), topology.GetBytesPerSecond(collaboratorIndex))
	return j.result, nil
}

func syncFileSystem(path string) error {
	if err := destination.SyncFileSystem(path); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func (j *Job) listGrantCommands(project string) [][]string {
	return [][]string{
		{"project", "create", project},
		{"project", "add", project, collectionName + ":"},
		{"grant", project, sim.GetUser(j.collaborator)},
	}
}

// runPhase is measurePhase for a phase that the totals include.
func (j *Job) runPhase(ctx context.Context, name, profile string, output any, commands ...[]string) error {
	phase, err := j.measurePhase(ctx, name, profile, output, commands...)
	j.result.Phases = append(j.result.Phases, phase)
	return err
}

// measurePhase times commands, and decodes the output of each into output.
func (j *Job) measurePhase(ctx context.Context, name, profile string, output any, commands ...[]string) (Phase, error) {
	before, err := j.Federation.GetStatus()
	if err != nil {
		return Phase{}, err
	}
	phase := Phase{Name: name, CPUSecondsByRole: map[string]float64{}}
	failureCtx, endFailure := context.WithCancel(ctx)
	defer endFailure()
	var failure errgroup.Group
	if name == j.Failure.Phase {
		failure.Go(func() error { return j.injectFailure(failureCtx, before) })
	}
	start := time.Now()
	for _, arguments := range commands {
		result, err := j.Federation.RunCommand(ctx, profile, append(arguments, "--json")...)
		if err == nil {
			err = result.DecodeJSON(output)
		}
		if err != nil {
			return Phase{}, fmt.Errorf("phase %s: %w", name, err)
		}
		phase.CPUSecondsByRole["client"] += result.CPUTime.Seconds()
	}
	if j.IsOtherRelease && commands[0][0] == "fetch" {
		if err := syncFileSystem(j.OutputDirectory); err != nil {
			return Phase{}, err
		}
	}
	phase.Seconds = time.Since(start).Seconds()
	endFailure()
	if err := failure.Wait(); err != nil {
		return Phase{}, err
	}
	after, err := j.Federation.GetStatus()
	if err != nil {
		return Phase{}, err
	}
	phase.addUsage(before, after)
	j.result.Packets = after.Packets
	j.ReportPhase(phase)
	return phase, nil
}

// fetchAndCompare fetches project into the directory of phaseName, and compares it with expectedDirectory.
func (j *Job) fetchAndCompare(ctx context.Context, phaseName, project, source, expectedDirectory string) (Phase, error) {
	arguments := []string{"fetch", project + ":", filepath.Join(j.OutputDirectory, phaseName), "--source", source}
	if !j.IsOtherRelease {
		arguments = append(arguments, "--preserve-modes")
	}
	phase, err := j.measurePhase(ctx, phaseName, j.Federation.GetUserProfile(j.collaborator), &struct{}{}, arguments)
	if err != nil {
		return phase, err
	}
	if err := dataset.CompareTrees(expectedDirectory, j.getFetchedDirectory(phaseName)); err != nil {
		return phase, errcode.New(errcode.Corrupt, "phase %s returned wrong data: %w", phaseName, err)
	}
	j.ReportEvent("every byte matches the source")
	return phase, nil
}

func (j *Job) getFetchedDirectory(phaseName string) string {
	return filepath.Join(j.OutputDirectory, phaseName, collectionName)
}

// destroySitesAndDisks destroys the origin and a second site, and wipes one fragment disk at every
// other site. The second is the one that j.Failure takes, or else the voter that leads the most groups.
func (j *Job) destroySitesAndDisks(ctx context.Context) (err error) {
	if j.secondLostSite == "" && j.Failure.Phase != "restore" {
		if j.secondLostSite, err = j.getLeadingVoter(ctx); err != nil {
			return err
		}
	}
	lostSites := []string{j.origin}
	if j.secondLostSite != "" {
		lostSites = append(lostSites, j.secondLostSite)
	}
	if j.Load != nil {
		j.Load.ExcludeSites(lostSites...)
	}
	status, err := j.Federation.GetStatus()
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(j.Seed, 1))
	for _, site := range status.Sites {
		if slices.Contains(lostSites, site.Name) {
			err = j.Federation.DestroyTarget(ctx, site.Name)
		} else {
			disks := slices.DeleteFunc(site.Disks, func(disk sim.Disk) bool { return disk.Holds != sim.HoldsFragments })
			err = j.Federation.WipeDisk(site.Name, disks[random.IntN(len(disks))].ID)
		}
		if err != nil {
			return err
		}
	}
	j.ReportEvent(fmt.Sprintf("destroyed the origin %s, and wiped a disk at every other site", strings.Join(lostSites, " and ")))
	return nil
}
