// Package contention measures how a simulated federation shares its links: every site protects a
// dataset while many users read files of skewed popularity. Every byte read is compared with its
// source.
package contention

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// zipfExponent makes the first site's file about a third of the reads among 14.
	zipfExponent = 1.1
	// sharedPath is the one file of a generated dataset.
	sharedPath = "volumes/volume000.dat"
)

// Options describe a run.
type Options struct {
	UserCount int
	// SharedBytes is the size of the file that each site shares, and ProtectedBytes that of the one
	// that it protects.
	SharedBytes, ProtectedBytes uint64
	// Duration is how long users start new reads.
	Duration time.Duration
	Seed     uint64
}

// Result describes a run in which every command succeeded.
type Result struct {
	// LinkUse lists the fraction of each link's capacity, one way, that was used during
	// Options.Duration, in descending order.
	LinkUse   []float64 `json:"link_use"`
	ReadCount int       `json:"read_count"`
	// The next three list each user's or site's figure in ascending order.
	UserBytesPerSecond []float64 `json:"user_bytes_per_second"`
	UserStallSeconds   []float64 `json:"user_longest_stall_seconds"`
	ProtectSeconds     []float64 `json:"protect_seconds"`
}

func formatSpread(sorted []float64, scale float64) string {
	return fmt.Sprintf("min %.2f, median %.2f, max %.2f", sorted[0]*scale, sorted[len(sorted)/2]*scale, sorted[len(sorted)-1]*scale)
}

func (r Result) String() string {
	return fmt.Sprintf("busiest links: %.2f\n%d reads; MB/s per user: %s\nlongest wait for a byte per user, s: %s\nprotect, s: %s",
		r.LinkUse[:min(len(r.LinkUse), 3)], r.ReadCount, formatSpread(r.UserBytesPerSecond, 1e-6), formatSpread(r.UserStallSeconds, 1), formatSpread(r.ProtectSeconds, 1))
}

type run struct {
	Options
	federation *sim.Federation
	topology   sim.Topology
	// shared holds each site's shared file, and profiles each user's profile.
	shared   [][]byte
	profiles []string

	mutex  sync.Mutex
	result Result
}

// Run generates the datasets under publishRoot and runs the benchmark on the started federation.
func Run(ctx context.Context, federation *sim.Federation, topology sim.Topology, publishRoot string, options Options) (Result, error) {
	r := &run{Options: options, federation: federation, topology: topology, shared: make([][]byte, len(topology.Sites)), profiles: make([]string, options.UserCount)}
	if err := r.prepareData(ctx, publishRoot); err != nil {
		return Result{}, err
	}
	before, err := federation.GetStatus()
	if err != nil {
		return Result{}, err
	}
	start := time.Now()
	running, ctx := errgroup.WithContext(ctx)
	for _, site := range topology.Sites {
		running.Go(func() error {
			_, err := federation.RunCommand(ctx, federation.GetUserProfile(site.Name), "protect", "archive-"+site.Name+":")
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.result.ProtectSeconds = append(r.result.ProtectSeconds, time.Since(start).Seconds())
			return err
		})
	}
	for userIndex := range r.profiles {
		running.Go(func() error { return r.runUser(ctx, userIndex, start) })
	}
	running.Go(func() error { return r.measureLinks(ctx, before, start) })
	if err := running.Wait(); err != nil {
		return Result{}, err
	}
	slices.Sort(r.result.UserBytesPerSecond)
	slices.Sort(r.result.UserStallSeconds)
	return r.result, nil
}

func (r *run) getUser(userIndex int) (site, name string) {
	return r.topology.Sites[userIndex%len(r.topology.Sites)].Name, fmt.Sprintf("reader%03d", userIndex)
}

func (r *run) prepareData(ctx context.Context, publishRoot string) error {
	var users, sites errgroup.Group
	users.SetLimit(len(r.topology.Sites))
	for userIndex := range r.profiles {
		users.Go(func() (err error) {
			site, name := r.getUser(userIndex)
			r.profiles[userIndex], err = r.federation.AddUser(ctx, site, name)
			return err
		})
	}
	if err := users.Wait(); err != nil {
		return err
	}
	for siteIndex := range r.topology.Sites {
		sites.Go(func() error { return r.prepareSite(ctx, publishRoot, siteIndex) })
	}
	return sites.Wait()
}

// prepareSite publishes the site's two datasets and grants the shared one to every user.
func (r *run) prepareSite(ctx context.Context, publishRoot string, siteIndex int) (err error) {
	site := r.topology.Sites[siteIndex].Name
	var commands [][]string
	for kindIndex, kind := range []string{"shared-", "archive-"} {
		directory, shape := filepath.Join(publishRoot, kind+site), dataset.Shape{LargeFileCount: 1, LargeBytes: []uint64{r.SharedBytes, r.ProtectedBytes}[kindIndex]}
		if err := dataset.Generate(ctx, directory, shape, r.Seed+uint64(2*siteIndex+kindIndex)); err != nil {
			return err
		}
		commands = append(commands, []string{"publish", directory, "--name", kind + site})
	}
	commands = append(commands, []string{"project", "create", "study-" + site}, []string{"project", "add", "study-" + site, "shared-" + site + ":"})
	for userIndex := range r.profiles {
		userSite, name := r.getUser(userIndex)
		commands = append(commands, []string{"grant", "study-" + site, name + "@" + userSite})
	}
	for _, arguments := range commands {
		if _, err := r.federation.RunCommand(ctx, r.federation.GetUserProfile(site), arguments...); err != nil {
			return err
		}
	}
	r.shared[siteIndex], err = os.ReadFile(filepath.Join(publishRoot, "shared-"+site, sharedPath))
	return err
}

// runUser reads one file after another from other sites.
func (r *run) runUser(ctx context.Context, userIndex int, start time.Time) error {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(r.Seed, uint64(userIndex))), zipfExponent, 1, uint64(len(r.shared)-1))
	output, readCount := &comparingWriter{lastWrite: start}, 0
	for time.Since(start) < r.Duration {
		siteIndex := int(popularity.Uint64())
		if siteIndex == userIndex%len(r.shared) {
			continue
		}
		site := r.topology.Sites[siteIndex].Name
		var messages bytes.Buffer
		cat := r.federation.NewCommand(ctx, r.profiles[userIndex], "cat", fmt.Sprintf("study-%s:shared-%s/%s", site, site, sharedPath))
		output.expected, cat.Stdout, cat.Stderr = r.shared[siteIndex], output, &messages
		if err := cat.Run(); err != nil || len(output.expected) > 0 {
			return fmt.Errorf("user %d lacks %d bytes from %s: %v: %s", userIndex, len(output.expected), site, err, &messages) //nolint:errorlint // err may be nil.
		}
		readCount++
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ReadCount += readCount
	r.result.UserBytesPerSecond = append(r.result.UserBytesPerSecond, float64(uint64(readCount)*r.SharedBytes)/time.Since(start).Seconds())
	r.result.UserStallSeconds = append(r.result.UserStallSeconds, output.longestStall.Seconds())
	return nil
}

// comparingWriter consumes expected, and refuses any other bytes.
type comparingWriter struct {
	expected     []byte
	lastWrite    time.Time
	longestStall time.Duration
}

func (w *comparingWriter) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(w.expected, data) {
		return 0, fmt.Errorf("wrong data %d bytes before the end of the file", len(w.expected))
	}
	w.longestStall = max(w.longestStall, time.Since(w.lastWrite))
	w.expected, w.lastWrite = w.expected[len(data):], time.Now()
	return len(data), nil
}

func (r *run) measureLinks(ctx context.Context, before sim.Status, start time.Time) error {
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(r.Duration):
	}
	after, err := r.federation.GetStatus()
	var linkUse []float64
	for siteIndex, site := range after.Sites {
		if capacity := float64(r.topology.GetBytesPerSecond(siteIndex)) * time.Since(start).Seconds(); capacity > 0 {
			earlier := before.Sites[siteIndex]
			linkUse = append(linkUse, float64(site.SentBytes-earlier.SentBytes)/capacity, float64(site.ReceivedBytes-earlier.ReceivedBytes)/capacity)
		}
	}
	slices.Sort(linkUse)
	slices.Reverse(linkUse)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.LinkUse = linkUse
	return err
}
