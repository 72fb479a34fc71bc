package indexload

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/bench/traffic"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// usageMeter measures the nodes of a simulation, and nothing on another federation.
type usageMeter struct {
	federation *sim.Federation
	start      time.Time
	before     sim.Status
}

func (l *Load) beginUsage() (meter usageMeter, err error) {
	meter.federation = l.federation
	if l.federation != nil {
		meter.before, err = l.federation.GetStatus()
	}
	meter.start = time.Now()
	return meter, err
}

// addFigures adds the CPU and traffic since beginUsage, and the cores' peak memory.
func (m usageMeter) addFigures(result *Result) error {
	if m.federation == nil {
		return nil
	}
	elapsed := time.Since(m.start).Seconds()
	after, err := m.federation.GetStatus()
	if err != nil {
		return err
	}
	var cpuSeconds, coreCPUSeconds, peakMebibytes, maxSentBytes float64
	var maxDescriptorCount int
	for i, site := range after.Sites {
		maxSentBytes = max(maxSentBytes, float64(site.SentBytes-m.before.Sites[i].SentBytes))
		for j, process := range site.Processes {
			used := max(process.CPUSeconds-m.before.Sites[i].Processes[j].CPUSeconds, 0)
			cpuSeconds += used
			if process.Role == "core" {
				coreCPUSeconds, peakMebibytes = coreCPUSeconds+used, max(peakMebibytes, readPeakMebibytes(process.PID))
				descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.PID)) // A destroyed core has none.
				maxDescriptorCount = max(maxDescriptorCount, len(descriptors))
			}
		}
	}
	result.SetFigure("all_nodes_cpu_cores", cpuSeconds/elapsed)
	result.SetFigure("core_nodes_cpu_cores", coreCPUSeconds/elapsed)
	result.SetFigure("core_peak_rss_mib", peakMebibytes)
	result.SetFigure("core_descriptor_count", float64(maxDescriptorCount))
	result.SetFigure("busiest_uplink_mbit", maxSentBytes*8/1e6/elapsed)
	return nil
}

// readPeakMebibytes returns the peak resident memory of a process, or 0 if it is not running.
func readPeakMebibytes(pid int) float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes float64
	_, _ = fmt.Sscan(rest, &kibibytes)
	return kibibytes / 1024
}

// measureStorage kills the first site's core, measures the size of its entryCount entries, and times
// its restart until it answers for the last of the fileCount files of collection.
func (l *Load) measureStorage(ctx context.Context, collection string, fileCount, entryCount int, result *Result) error {
	site := l.allSites[0]
	if err := l.federation.KillTarget(ctx, site.name+"-core"); err != nil {
		return err
	}
	status, err := l.federation.GetStatus()
	if err != nil {
		return err
	}
	disks := status.Sites[slices.IndexFunc(status.Sites, func(candidate sim.SiteStatus) bool { return candidate.Name == site.name })].Disks
	var totalBytes, indexBytes float64
	err = filepath.WalkDir(disks[slices.IndexFunc(disks, func(disk sim.Disk) bool { return disk.Holds == sim.HoldsMetadata })].Path,
		func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			info, err := entry.Info()
			if err != nil {
				return err
			}
			totalBytes += float64(info.Size())
			if filepath.Base(filepath.Dir(path)) == "index" {
				indexBytes += float64(info.Size())
			}
			return nil
		})
	if err != nil {
		return err
	}
	result.SetFigure("index_disk_bytes_per_entry", indexBytes/float64(entryCount))
	result.SetFigure("all_metadata_disk_bytes_per_entry", totalBytes/float64(entryCount))

	start := time.Now()
	if err := l.federation.StartTarget(ctx, site.name+"-core"); err != nil {
		return err
	}
	if err := l.waitForLocalLookup(ctx, site, collection, fileCount-1); err != nil {
		return err
	}
	result.SetFigure("restart_seconds", time.Since(start).Seconds())
	return nil
}

// waitForLocalLookup returns once site's own replica answers for a file of collection. A
// lookup connection is neither forwarded nor failed over.
func (l *Load) waitForLocalLookup(ctx context.Context, site *siteLoad, collection string, fileIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	own, err := site.profile.Trust.WaitForSite(ctx, site.name)
	if err != nil {
		return err
	}
	request, err := transport.AppendMessage(nil, &pb.StatRequest{Name: collection, Path: traffic.GetFilePath(fileIndex)})
	if err != nil {
		return err
	}
	return sim.RetryUntilSuccess(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, defaultRequestTimeout)
		defer cancel()
		connection, err := site.profile.Dialer.DialLookups(ctx, transport.GetCoreTarget(own))
		if err != nil {
			return err
		}
		_, _ = connection.Write(request) // ReadMessage reports a failure.
		var reply pb.StatReply
		err = connection.ReadMessage(&reply)
		return cmp.Or(err, errcode.FromFailure(reply.GetFailure()))
	})
}
