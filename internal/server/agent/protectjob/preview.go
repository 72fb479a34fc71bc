package protectjob

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// minPreviewFileCount is the size of a tree whose comparison takes about 10 ms.
	minPreviewFileCount = 20_000
	previewPollInterval = 10 * time.Millisecond
)

// previewFunc visits the paths at which the index, as of position, differs from the last snapshot.
type previewFunc func(ctx context.Context, position *pb.Position, visit func(paths [][]byte) error) error

// scanPreview has a core compare a large tree with the last snapshot while the tree is being scanned. After
// the scan, only the paths that differed then, or that the scan has changed, can differ.
type scanPreview struct {
	cancel context.CancelFunc
	// stopWaiting ends the wait for the scan to prove large. done is closed when the comparison has ended.
	stopWaiting context.CancelFunc
	done        chan struct{}
	isComplete  bool

	mutex     sync.Mutex
	paths     map[string]bool
	byteCount int
}

// startPreview precedes a scan that has counts. position holds all earlier changes of the index.
func startPreview(ctx context.Context, compare previewFunc, position *pb.Position, counts *scan.Counts) *scanPreview {
	p := &scanPreview{done: make(chan struct{}), paths: map[string]bool{}}
	ctx, p.cancel = context.WithCancel(ctx)
	waitContext, stopWaiting := context.WithCancel(ctx)
	p.stopWaiting = stopWaiting
	go func() {
		defer close(p.done)
		for counts.FileCount.Load() < minPreviewFileCount {
			if timing.Sleep(waitContext, previewPollInterval) != nil {
				return
			}
		}
		p.isComplete = nil == compare(ctx, position, func(paths [][]byte) error {
			for _, path := range paths {
				p.addPath(string(path))
			}
			return ctx.Err()
		})
	}()
	return p
}

// addPath abandons the preview once it has more paths than one request takes.
func (p *scanPreview) addPath(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byteCount += len(path) + 4; p.byteCount > maxScannedPathBytes {
		p.cancel()
		return
	}
	p.paths[path] = true
}

func (p *scanPreview) addChanges(changes []statcache.Change) {
	for _, change := range changes {
		p.addPath(change.Path)
	}
}

// getCandidates follows the scan, and returns nil if the whole tree must be compared.
func (p *scanPreview) getCandidates() *pb.PathList {
	p.stopWaiting()
	<-p.done
	if !p.isComplete || p.byteCount > maxScannedPathBytes {
		return nil
	}
	candidates := &pb.PathList{}
	for _, path := range slices.Sorted(maps.Keys(p.paths)) {
		candidates.Paths = append(candidates.Paths, []byte(path))
	}
	return candidates
}
