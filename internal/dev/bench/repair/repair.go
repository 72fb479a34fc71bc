// Package repair measures repair: on a simulated federation of real processes (Job), and on the
// metadata alone at the full count of stripes (RunMetadataOnly).
package repair

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// minSiteCount leaves a legal target, and five sites, after a double loss.
	minSiteCount = 7
	// protectConcurrency is the number of protect commands at once; each creates one stripe.
	protectConcurrency = 26
	baselineDuration   = 5 * time.Second
	pollInterval       = 200 * time.Millisecond
	// stallTimeout ends a run in which the number of degraded stripes stops falling.
	stallTimeout = 2 * time.Minute
)

// The values of Options.Loss and Options.Originals.
var (
	Losses         = []string{"site", "two-sites", "disk"}
	OriginalStates = []string{"intact", "renamed", "appended", "edited", "changed", "deleted"}
)

// Options describe a run.
type Options struct {
	// Loss is one of Losses; "disk" is one disk at every site.
	Loss      string
	Originals string
	// IsCompressible selects CSV files. StripeBytes is then their size before compression.
	IsCompressible bool
	// StripeCount stripes of about StripeBytes are saved, in equal parts by OwnerCount sites.
	StripeCount, OwnerCount int
	StripeBytes             uint64
	// RepairMbit is the fixed budget of every site. With 0, repair adapts to the links.
	RepairMbit int
	// LookupRate is the background load in lookups per second; 0 is none.
	LookupRate int
	Seed       uint64
}

// Job is one run on a running federation, which it damages. The last sites are the ones lost.
type Job struct {
	Options
	Federation *sim.Federation
	// WorkDirectory is under the federation's publish root.
	WorkDirectory string
	ReportEvent   func(string)

	remainingSites, lostSites []string
	// bytesPerSecond is the most that repair may take of the first site's link.
	bytesPerSecond float64
}

// Run saves the data, causes the loss, waits for full redundancy and verifies the result.
func (j *Job) Run(ctx context.Context) (Result, error) {
	if err := j.selectSites(); err != nil {
		return Result{}, err
	}
	if err := j.saveData(ctx); err != nil {
		return Result{}, err
	}
	result := Result{Loss: j.Loss, Originals: j.Originals}
	var load *indexload.Load
	if j.LookupRate > 0 {
		var err error
		if load, err = indexload.Prepare(ctx, j.Federation, indexload.Options{LookupRate: j.LookupRate, AgentCount: len(j.remainingSites), FileCount: 1000 * len(j.remainingSites)}); err != nil {
			return result, err
		}
		defer load.Close()
		load.ExcludeSites(j.lostSites...)
	}
	if err := j.changeOriginals(ctx); err != nil {
		return result, err
	}
	// A site's fragments are repaired only once it is declared lost, so the baseline includes its absence.
	for _, site := range j.lostSites {
		if err := j.Federation.DestroyTarget(ctx, site); err != nil {
			return result, err
		}
	}
	if err := j.waitUntilUnreachable(ctx); err != nil {
		return result, err
	}
	baseline, err := j.measureTraffic(ctx, load, func(start time.Time) (bool, error) {
		_, err := j.getHealth(ctx) // the same polling as during the repair
		return time.Since(start) >= baselineDuration, err
	})
	if err != nil {
		return result, err
	}
	wipedDisks, err := j.selectDisks()
	if err != nil {
		return result, err
	}
	if err := j.countLoss(ctx, wipedDisks, &result); err != nil {
		return result, err
	}
	j.ReportEvent(fmt.Sprintf("repairing %d stripes", result.StripeCount))
	if err := j.startRepair(ctx, wipedDisks); err != nil {
		return result, err
	}
	repair, err := j.measureTraffic(ctx, load, j.newCompletionCheck(ctx, result.LostBytes))
	if err != nil {
		return result, err
	}
	result.computeTotals(j.Options, j.bytesPerSecond, len(j.remainingSites), baseline, repair)
	var remaining Result
	if err := j.countLoss(ctx, nil, &remaining); err != nil {
		return result, err
	} else if remaining.LostBytes > 0 {
		return result, fmt.Errorf("the manifests still have %d bytes at lost sites, expected 0", remaining.LostBytes)
	}
	return result, j.verifyData(ctx)
}

func (j *Job) selectSites() error {
	topology, err := j.Federation.GetTopology()
	if err != nil {
		return err
	}
	var sites []string
	for _, site := range topology.Sites {
		sites = append(sites, site.Name)
	}
	if len(sites) < minSiteCount {
		return errcode.New(errcode.Invalid, "the benchmark needs %d sites; the topology has %d", minSiteCount, len(sites))
	}
	j.bytesPerSecond = float64(placement.GetMaxRepairRate(&pb.Site{
		RepairBytesPerSecond: uint64(j.RepairMbit) * 1e6 / 8, LinkBytesPerSecond: uint64(topology.GetBytesPerSecond(0)),
	}))
	remainingSiteCount := len(sites) - map[string]int{"site": 1, "two-sites": 2}[j.Loss]
	j.remainingSites, j.lostSites = sites[:remainingSiteCount], sites[remainingSiteCount:]
	if j.OwnerCount == 0 || j.OwnerCount > remainingSiteCount {
		j.OwnerCount = remainingSiteCount
	}
	j.OwnerCount = min(j.OwnerCount, j.StripeCount)
	return nil
}

func (j *Job) runAsAdmin(ctx context.Context, site string, output any, arguments ...string) error {
	return j.Federation.RunJSON(ctx, j.Federation.GetAdminProfile(site), output, arguments...)
}

func (j *Job) getDataDirectory(owner string) string { return filepath.Join(j.WorkDirectory, owner) }

// forEachFile calls visit for each original, taking the owners in turn.
func (j *Job) forEachFile(visit func(owner, path string) error) error {
	paths := make([][]string, j.OwnerCount)
	for i, owner := range j.remainingSites[:j.OwnerCount] {
		err := filepath.WalkDir(j.getDataDirectory(owner), func(path string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				paths[i] = append(paths[i], path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for i := range j.StripeCount {
		if err := visit(j.remainingSites[i%j.OwnerCount], paths[i%j.OwnerCount][i/j.OwnerCount]); err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) saveData(ctx context.Context) error {
	for i, site := range j.remainingSites {
		if j.RepairMbit > 0 {
			if err := j.runAsAdmin(ctx, site, &struct{}{}, "site", "set", site, "--repair-mbit", fmt.Sprint(j.RepairMbit)); err != nil {
				return err
			}
		}
		if i >= j.OwnerCount {
			continue
		}
		fileCount := (j.StripeCount + j.OwnerCount - 1 - i) / j.OwnerCount
		shape := dataset.Shape{LargeFileCount: fileCount, LargeBytes: uint64(fileCount) * j.StripeBytes, Compressible: j.IsCompressible}
		if err := dataset.Generate(ctx, j.getDataDirectory(site), shape, j.Seed+uint64(i)); err != nil {
			return err
		}
		if err := j.Federation.RunJSON(ctx, j.Federation.GetUserProfile(site), &struct{}{}, "publish", j.getDataDirectory(site), "--name", "data-"+site); err != nil {
			return err
		}
	}
	j.ReportEvent(fmt.Sprintf("saving %d stripes of %d owners", j.StripeCount, j.OwnerCount))
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(protectConcurrency)
	err := j.forEachFile(func(owner, path string) error {
		relativePath, err := filepath.Rel(j.getDataDirectory(owner), path)
		commands.Go(func() error {
			return j.Federation.RunJSON(ctx, j.Federation.GetUserProfile(owner), &struct{}{}, "protect", "data-"+owner+":"+relativePath)
		})
		return err
	})
	if waitErr := commands.Wait(); waitErr != nil {
		return waitErr
	}
	return err
}

// changeOriginals first copies the files of the first owner, for verifyData.
func (j *Job) changeOriginals(ctx context.Context) error {
	owner, expected := j.remainingSites[0], filepath.Join(j.WorkDirectory, "expected")
	if err := j.Federation.RunJSON(ctx, j.Federation.GetUserProfile(owner), &struct{}{}, "fetch", "data-"+owner+":", expected, "--source", "origin"); err != nil {
		return err
	}
	if err := dataset.CompareTrees(j.getDataDirectory(owner), expected); err != nil {
		return err
	}
	if err := j.forEachFile(func(_, path string) error { return j.changeOriginal(path) }); err != nil {
		return err
	}
	if j.Originals != "renamed" && j.Originals != "appended" && j.Originals != "edited" {
		return nil
	}
	for _, site := range j.remainingSites[:j.OwnerCount] {
		err := j.Federation.RunJSON(ctx, j.Federation.GetUserProfile(site), &struct{}{},
			"publish", j.getDataDirectory(site), "--name", "data-"+site)
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *Job) changeOriginal(path string) error {
	switch j.Originals {
	case "intact":
		return nil
	case "deleted":
		return os.Remove(path)
	case "renamed":
		return os.Rename(path, path+".renamed")
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	switch j.Originals {
	case "appended":
		data = append(data, "appended\n"...)
	case "edited":
		// An eighth of the blocks change, spread evenly over the groups of the default layout.
		for offset := 0; offset < len(data); offset += 8 * content.BlockSize {
			data[min(offset+offset/content.BlockSize/16%8*content.BlockSize, len(data)-1)]++
		}
	default:
		// Every group of the stripe depends on some of these bytes.
		for offset := 0; offset < len(data); offset += 512 {
			data[offset]++
		}
	}
	return os.WriteFile(path, data, 0o644)
}

// health is the part of the output of 'fedstore status' that a run reads.
type health struct {
	sim.Health
	Repair struct {
		RepairedBytes uint64 `json:"repaired_bytes"`
	} `json:"repair"`
}

func (j *Job) getHealth(ctx context.Context) (current health, err error) {
	return current, j.runAsAdmin(ctx, j.remainingSites[0], &current, "status")
}

func (j *Job) waitUntilUnreachable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return sim.RetryUntilSuccess(ctx, func() error {
		current, err := j.getHealth(ctx)
		for _, site := range current.Sites {
			if slices.Contains(j.lostSites, site.Name) && site.State == "up" {
				return fmt.Errorf("site %s is still up", site.Name)
			}
		}
		return err
	})
}

// selectDisks returns the ID of the disk to wipe at each site.
func (j *Job) selectDisks() (map[string]string, error) {
	status, err := j.Federation.GetStatus()
	diskBySite := map[string]string{}
	for _, site := range status.Sites {
		if j.Loss == "disk" {
			diskBySite[site.Name] = site.Disks[0].ID
		}
	}
	return diskBySite, err
}

func (j *Job) countLoss(ctx context.Context, wipedDisks map[string]string, result *Result) error {
	listing, err := j.Federation.RunCommand(ctx, j.Federation.GetAdminProfile(j.remainingSites[0]), "stripe", "list", "--json")
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(bytes.NewReader(listing.Stdout)); decoder.More(); {
		var stripe struct {
			PayloadBytes uint64 `json:"payload_bytes"`
			Fragments    []struct {
				Group, Index int
				Site, Disk   string
				Size         uint64
			}
		}
		if err := decoder.Decode(&stripe); err != nil {
			return err
		}
		lostBefore, lostGroupCount := result.LostBytes, uint64(0)
		for _, fragment := range stripe.Fragments {
			isSiteLost := slices.Contains(j.lostSites, fragment.Site)
			if isSiteLost || wipedDisks[fragment.Site] == fragment.Disk {
				result.LostBytes += fragment.Size
			}
			if isSiteLost && fragment.Index == 0 {
				lostGroupCount++
			}
		}
		if result.LostBytes > lostBefore {
			result.StripeCount++
		}
		dataGroupCount := uint64(stripe.Fragments[len(stripe.Fragments)-1].Group - 1)
		if groupBytes := stripe.PayloadBytes / dataGroupCount; j.Originals == "intact" || lostGroupCount == 0 {
			result.RequiredBytes += lostGroupCount * groupBytes
		} else {
			result.RequiredBytes += (dataGroupCount + lostGroupCount - 1) * groupBytes
		}
	}
	return nil
}

func (j *Job) startRepair(ctx context.Context, wipedDisks map[string]string) error {
	for site, diskID := range wipedDisks {
		if err := j.Federation.WipeDisk(site, diskID); err != nil {
			return err
		}
	}
	var commands errgroup.Group
	for _, site := range j.lostSites {
		commands.Go(func() error { return j.runAsAdmin(ctx, j.remainingSites[0], &struct{}{}, "site", "declare-lost", site) })
	}
	return commands.Wait()
}

func (j *Job) newCompletionCheck(ctx context.Context, lostBytes uint64) func(time.Time) (bool, error) {
	var repairedBytes uint64
	lastProgress := time.Now()
	return func(time.Time) (bool, error) {
		current, err := j.getHealth(ctx)
		if err != nil {
			return false, err
		}
		if current.Repair.RepairedBytes != repairedBytes {
			repairedBytes, lastProgress = current.Repair.RepairedBytes, time.Now()
		} else if time.Since(lastProgress) > stallTimeout {
			return false, fmt.Errorf("repair has stalled for %s with %d degraded and %d unreadable stripes", stallTimeout, current.Stripes.Degraded, current.Stripes.Unreadable)
		}
		// The declaration degrades all stripes of a lost site at once. A store may adopt a group that it has rebuilt, which adds no repaired bytes.
		isLossKnown := repairedBytes >= lostBytes || len(j.lostSites) > 0 && repairedBytes > 0
		return isLossKnown && current.Stripes.Degraded+current.Stripes.Unreadable == 0, nil
	}
}

// verifyData checks every fragment with fsck, and compares one owner's files, read from fragments, with the source.
func (j *Job) verifyData(ctx context.Context) error {
	if err := j.runAsAdmin(ctx, j.remainingSites[0], &struct{}{}, "fsck"); err != nil {
		return err
	}
	owner, expected, output := j.remainingSites[0], filepath.Join(j.WorkDirectory, "expected"), filepath.Join(j.WorkDirectory, "output")
	snapshotTime, err := j.Federation.GetLastSnapshotTime(ctx, owner, "data-"+owner)
	if err != nil {
		return err
	}
	err = j.Federation.RunJSON(ctx, j.Federation.GetUserProfile(owner), &struct{}{},
		"fetch", "data-"+owner+":", output, "--source", "durable", "--at", snapshotTime.Format(time.RFC3339Nano))
	if err != nil {
		return err
	}
	if err := dataset.CompareTrees(expected, output); err != nil {
		return errcode.New(errcode.Corrupt, "a fetch after the repair returned wrong data: %w", err)
	}
	j.ReportEvent("fsck found every fragment with the hash of its manifest, and a fetch from fragments matches the source")
	return nil
}
