// Package latency counts the sequential round trips that a warm client needs for a small read.
package latency

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// RoundTrip is the delay between every pair of sites. It dwarfs the processing time.
	RoundTrip = 100 * time.Millisecond
	readSize  = 4096
	// readCount reads are timed, after one that warms the client.
	readCount = 9
	largePath = "volumes/volume000.dat"
	smallPath = "small.dat"
)

// Case is the cost of one kind of read, from resolving its path to its last byte.
type Case struct {
	Name             string  `json:"name"`
	MedianRoundTrips float64 `json:"median_round_trips"`
	MaxRoundTrips    float64 `json:"max_round_trips"`
	// WorstSiteRoundTrips is the greatest median when all other sites read at once.
	WorstSiteRoundTrips float64 `json:"worst_site_round_trips"`
	// ColdRoundTrips includes opening the connections.
	ColdRoundTrips float64 `json:"cold_round_trips"`
	// ReceivedBytes is the traffic into the reader's site for one read, with consensus traffic.
	ReceivedBytes uint64 `json:"received_bytes"`
}

// Result lists the cases.
type Result struct {
	Cases []Case `json:"cases"`
}

func (r Result) String() string {
	lines := []string{fmt.Sprintf("%-32s %6s %6s %10s %6s %9s", "round trips", "median", "max", "worst site", "cold", "bytes")}
	for _, c := range r.Cases {
		lines = append(lines, fmt.Sprintf("%-32s %6.1f %6.1f %10.1f %6.1f %9d", c.Name, c.MedianRoundTrips, c.MaxRoundTrips, c.WorstSiteRoundTrips, c.ColdRoundTrips, c.ReceivedBytes))
	}
	return strings.Join(lines, "\n")
}

// Run generates a dataset under publishRoot. The first site publishes it and the others read it.
func Run(ctx context.Context, federation *sim.Federation, topology sim.Topology, publishRoot string) (Result, error) {
	directory, readerSite := filepath.Join(publishRoot, "dataset"), topology.Sites[len(topology.Sites)-1].Name
	if err := dataset.Generate(ctx, directory, dataset.Shape{LargeFileCount: 1, LargeBytes: 64 << 20, SmallFileCount: 100}, 1); err != nil {
		return Result{}, err
	}
	large, err := os.ReadFile(filepath.Join(directory, largePath))
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, smallPath), large[:readSize], 0o644)
	}
	// A reader of "whole" gets pack seeds. One of "part" gets the keys of single files.
	commands := [][]string{
		{"publish", directory, "--name", "dataset"}, {"protect", "dataset:"},
		{"project", "create", "whole"}, {"project", "add", "whole", "dataset:"},
		{"project", "create", "part"}, {"project", "add", "part", "dataset:" + largePath, "dataset:" + smallPath},
	}
	for _, site := range topology.Sites[1:] {
		commands = append(commands, []string{"grant", "whole", sim.GetUser(site.Name)}, []string{"grant", "part", sim.GetUser(site.Name)})
	}
	for _, arguments := range commands {
		if err == nil {
			_, err = federation.RunCommand(ctx, federation.GetUserProfile(topology.Sites[0].Name), arguments...)
		}
	}
	var result Result
	for _, route := range []struct {
		name, project string
		source        client.Source
	}{{"origin", "whole", client.SourceOrigin}, {"fragments, pack seed", "whole", client.SourceDurable}, {"fragments, file key", "part", client.SourceDurable}} {
		for _, read := range []struct {
			name, path string
			offset     uint64
		}{{"file", smallPath, 0}, {"range", largePath, 41_000_000}} {
			if err != nil {
				return Result{}, err
			}
			var next Case
			target := client.Target{Name: route.project, Path: "dataset/" + read.path}
			next, err = measureReads(ctx, federation, readerSite, target, route.source, read.offset, large[read.offset:][:readSize])
			if err == nil {
				next.WorstSiteRoundTrips, err = measureWorstSite(topology.Sites[1:], func(site string) (Case, error) {
					return measureReads(ctx, federation, site, target, route.source, read.offset, large[read.offset:][:readSize])
				})
			}
			next.Name = read.name + " from " + route.name
			result.Cases = append(result.Cases, next)
		}
	}
	return result, err
}

// measureWorstSite returns the greatest median of concurrent measurements.
func measureWorstSite(sites []sim.SiteTopology, measureSite func(site string) (Case, error)) (float64, error) {
	medians := make([]float64, len(sites))
	var running errgroup.Group
	for i, site := range sites {
		running.Go(func() error {
			measured, err := measureSite(site.Name)
			medians[i] = measured.MedianRoundTrips
			return err
		})
	}
	err := running.Wait()
	return slices.Max(medians), err
}

func measureReads(ctx context.Context, federation *sim.Federation, site string, target client.Target, source client.Source, offset uint64, expected []byte) (Case, error) {
	reader, err := client.Open(federation.GetUserProfile(site), client.Options{})
	if err != nil {
		return Case{}, err
	}
	defer reader.Close()
	var roundTrips []float64
	var before sim.Status
	for readIndex := range readCount + 1 {
		var actual bytes.Buffer
		start := time.Now()
		file, err := reader.OpenFile(ctx, target, client.OpenOptions{Source: source})
		if err == nil {
			_, err = file.WriteRange(ctx, &actual, offset, readSize)
		}
		roundTrips = append(roundTrips, float64(time.Since(start))/float64(RoundTrip))
		if err == nil && !bytes.Equal(expected, actual.Bytes()) {
			err = fmt.Errorf("%s returned wrong data at offset %d", target, offset)
		}
		if err == nil && readIndex == 0 {
			before, err = federation.GetStatus()
		}
		if err != nil {
			return Case{}, err
		}
	}
	after, err := federation.GetStatus()
	if err != nil {
		return Case{}, err
	}
	warm, last := slices.Sorted(slices.Values(roundTrips[1:])), len(after.Sites)-1
	return Case{
		MedianRoundTrips: warm[readCount/2], MaxRoundTrips: warm[readCount-1], ColdRoundTrips: roundTrips[0],
		ReceivedBytes: (after.Sites[last].ReceivedBytes - before.Sites[last].ReceivedBytes) / readCount,
	}, nil
}
