package s3

import (
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/node/locallog"
)

const (
	counterDirectory = "s3-counters"
	// An empty file with lossSuffix records that a counter was found too low.
	lossSuffix         = ".lost"
	doubtSuffix        = ".hung"
	maxCachedKeyCount  = 4096
	spaceCheckInterval = 30 * time.Second
)

// lossDetector implements locallog.Log for the version log, which has too many files to report. Each process counts
// its reports in the size of one file on the same disks, so a counter is too low if records have been lost.
type lossDetector struct {
	counters *mirrorlog.Log

	mutex       sync.Mutex
	counterName string
	// completeDisks has the size of that counter by the index of each disk that has all of it. It is nil for a new one.
	completeDisks map[int]uint64
	// expectedSizes has the greatest size of each counter that was reported or required.
	expectedSizes map[string]uint64
	// latestLoss is the name of the latest counter that was too low, or "".
	latestLoss string
	// latestDoubt is the same with doubtSuffix, for a counter that a hung disk may have. It ends when that disk answers.
	latestDoubt string
	// lossAtIssue caches the records of RecordIssue, by access key ID.
	lossAtIssue *cache.Cache[string, string]
}

// NewServices, called before the first request, returns the services that detect a loss of records and watch the
// free space of the disks.
func (l *VersionLog) NewServices(runtime *node.Runtime) []node.Service {
	l.mirror.WithOwnerCheck(runtime.CheckStateDirectory)
	l.losses.counters = mirrorlog.New(runtime.Config.StateDirectories, counterDirectory).WithOwnerCheck(runtime.CheckStateDirectory)
	l.losses.counterName = fmt.Sprintf("%020d", l.clock.GetTime().UnixNano())
	l.losses.RequireSizes(nil)
	l.losses.lossAtIssue = cache.New[string, string](maxCachedKeyCount)
	l.marks = locallog.NewHighWaterMarks(runtime, &l.losses)
	return []node.Service{l.marks.Run, locallog.NewSpaceMonitor(runtime, l.mirror, spaceCheckInterval)}
}

// appendToFile returns the size of the longest durable copy, or 0 if no disk works.
func (d *lossDetector) appendToFile(name string, data []byte) uint64 {
	return getMaxSize(d.appendToDisks(name, data, nil))
}

func getMaxSize(sizesByDisk map[int]uint64) (maxSize uint64) {
	for _, size := range sizesByDisk {
		maxSize = max(maxSize, size)
	}
	return maxSize
}

// appendToDisks returns the sizes of the durable copies. It uses the keys of selectedDisks, or all disks if that is nil.
func (d *lossDetector) appendToDisks(name string, data []byte, selectedDisks map[int]uint64) (sizesByDisk map[int]uint64) {
	var mutex sync.Mutex
	sizes := map[int]uint64{}
	_, _ = d.counters.ApplyToDisks(func(diskIndex int, directory string) error {
		if _, isSelected := selectedDisks[diskIndex]; selectedDisks != nil && !isSelected {
			return nil
		}
		info, err := mirrorlog.AppendToCopy(filepath.Join(directory, name), mirrorlog.OpenOrCreate, data)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			sizes[diskIndex] = uint64(info.Size())
		}
		return err
	})
	mutex.Lock()
	defer mutex.Unlock()
	return maps.Clone(sizes)
}

// TakeSizes advances a counter only on the disks that have all of its reports. Two disks that have each missed one would
// otherwise have equal counters, although neither has all records.
func (d *lossDetector) TakeSizes() map[string]uint64 {
	d.RequireSizes(nil) // A new counter would otherwise outgrow the lost one.
	d.mutex.Lock()
	name, completeDisks := d.counterName, d.completeDisks
	d.mutex.Unlock()
	sizesByDisk := d.appendToDisks(name, []byte{0}, completeDisks)
	if len(sizesByDisk) == 0 && completeDisks != nil {
		d.mutex.Lock()
		d.startNextCounter()
		name = d.counterName
		d.mutex.Unlock()
		sizesByDisk = d.appendToDisks(name, []byte{0}, nil)
	}
	maxSize := getMaxSize(sizesByDisk)
	maps.DeleteFunc(sizesByDisk, func(_ int, size uint64) bool { return size < maxSize })
	d.mutex.Lock()
	if d.counterName == name && len(sizesByDisk) > 0 {
		d.completeDisks = sizesByDisk
	}
	d.mutex.Unlock()
	sizes := map[string]uint64{name: maxSize}
	d.addExpectedSizes(sizes)
	return sizes
}

// startNextCounter requires d.mutex.
func (d *lossDetector) startNextCounter() {
	number, _ := strconv.ParseUint(d.counterName, 10, 64)
	d.counterName, d.completeDisks = fmt.Sprintf("%0*d", len(d.counterName), number+1), nil
}

// addExpectedSizes returns a copy of all expected sizes.
func (d *lossDetector) addExpectedSizes(sizes map[string]uint64) map[string]uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.expectedSizes == nil {
		d.expectedSizes = map[string]uint64{}
	}
	for name, size := range sizes {
		d.expectedSizes[name] = max(d.expectedSizes[name], size)
	}
	return maps.Clone(d.expectedSizes)
}

// RequireSizes also requires the sizes of earlier calls and reports.
func (d *lossDetector) RequireSizes(expectedSizes map[string]uint64) {
	expectedSizes = d.addExpectedSizes(expectedSizes)
	actualSizes, latestLoss, latestDoubt := map[string]uint64{}, "", ""
	files, hungErr := d.counters.ListFilesAndHungDisks()
	for _, file := range files {
		actualSizes[file.Name] = uint64(file.Copies[0].Size)
		if name, isLoss := strings.CutSuffix(file.Name, lossSuffix); isLoss {
			latestLoss = name
		}
	}
	for name, expectedSize := range expectedSizes {
		isCounter := strings.Trim(name, "0123456789") == "" // The name comes from another site.
		switch {
		case !isCounter || actualSizes[name] >= expectedSize || name <= latestLoss:
		case hungErr != nil:
			latestDoubt = max(latestDoubt, name+doubtSuffix)
		default:
			latestLoss = name
			d.appendToFile(name+lossSuffix, nil)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.latestLoss, d.latestDoubt = max(d.latestLoss, latestLoss), latestDoubt
	if d.latestLoss == d.counterName || latestDoubt == d.counterName+doubtSuffix {
		d.startNextCounter() // A further loss needs a later name.
	}
}

// getLatestLoss reads the counters, because the disks can be replaced while the gateway runs.
func (l *VersionLog) getLatestLoss() (string, error) {
	err := l.marks.LoadSizes()
	l.losses.RequireSizes(nil)
	l.losses.mutex.Lock()
	defer l.losses.mutex.Unlock()
	return max(l.losses.latestLoss, l.losses.latestDoubt), err
}

// newIssueEntry stands for the issue of a key after loss. No object has its path.
func newIssueEntry(loss string) client.Entry { return client.Entry{Path: "\x00issued", Hash: loss} }

// RecordIssue exempts a new key from the earlier losses.
func (l *VersionLog) RecordIssue(accessKeyID string) error {
	loss, _ := l.getLatestLoss() // A site without links still issues keys.
	if loss == "" {
		return nil
	}
	key, _ := decodeAccessKeyID(accessKeyID)
	_, err := l.recordVersions(key, "", newIssueEntry(loss))
	return err
}

// mayLackRecords reports whether key was issued before the latest loss, or that is unknown. The key may then have
// been sent any version of any object.
func (l *VersionLog) mayLackRecords(key accessKey) bool {
	loss, err := l.getLatestLoss()
	if err != nil || loss == "" {
		return err != nil
	}
	l.losses.mutex.Lock()
	cached, _ := l.losses.lossAtIssue.Get(key.id)
	l.losses.mutex.Unlock()
	if cached == loss {
		return false
	}
	issue, _ := l.searchFiles(getDayPrefix(key), key, "", newIssueEntry(loss))
	if issue.isLatest {
		l.losses.mutex.Lock()
		defer l.losses.mutex.Unlock()
		l.losses.lossAtIssue.Set(key.id, loss)
	}
	return !issue.isLatest
}
