package totals

import (
	"bytes"
	"errors"
	"runtime"
)

// pathRange has the paths from start up to end, which may be nil for no end. Their totals are added to result.
type pathRange struct {
	start, end []byte
	result     *Counts
}

// addRanges counts ranges concurrently, and returns what it has left for the next pass. A worker passes a part of its
// range to an idle one, so no serial scan has to divide the paths first.
func (p *pass) addRanges(ranges []pathRange) ([]pathRange, error) {
	workerCount := max(minWorkerCount, runtime.GOMAXPROCS(0)/2)
	p.workers.SetLimit(workerCount)
	p.idleWorkerCount.Store(int64(workerCount))
	for _, r := range ranges {
		p.workers.Go(func() error { return p.addRange(r) })
	}
	err := p.workers.Wait()
	return p.uncountedRanges, err
}

func (p *pass) addRange(r pathRange) (err error) {
	p.idleWorkerCount.Add(-1)
	defer p.idleWorkerCount.Add(1)
	var total Counts
	var newCounts []*rangeCount
	reader, isDone := &rangeReader{pass: p}, false
	for !isDone && err == nil && p.countedChunkCount.Load() < maxPassChunkCount {
		var count *rangeCount
		var isCached bool
		if count, isCached, err = reader.countChunk(r); err != nil {
			break
		}
		total.Add(count.Counts)
		if r.start, isDone = count.end, bytes.Equal(count.end, r.end); isCached {
			continue
		}
		if newCounts = append(newCounts, count); !isDone && p.idleWorkerCount.Load() > 0 {
			r.end, err = p.shareRange(r)
		}
	}
	if err := errors.Join(err, reader.Close()); err != nil {
		return err
	}
	for _, count := range newCounts {
		p.cache.storeCount(p.tree, count)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r.result.Add(total); !isDone {
		p.uncountedRanges = append(p.uncountedRanges, r)
	}
	return nil
}

// countChunk counts from paths.start up to paths.end, or the end of that chunk at most.
func (r *rangeReader) countChunk(paths pathRange) (count *rangeCount, isCached bool, err error) {
	current, end := r.cache.getChunk(r.tree, paths.start)
	isWhole := bytes.Equal(paths.start, current.start)
	if paths.end != nil && isBefore(paths.end, end) {
		end, isWhole = paths.end, false
	}
	count, maxReadCount := current.count, chunkReadCount
	if isWhole && count != nil {
		if count.readAt.includes(current.lastWrite) && (!count.awaitsStage || count.lastStageID == r.state.LastStageId) &&
			count.pruneKey == r.pruneKey && !count.hasPrunedCopy {
			return count, true, nil
		}
		if count.readCount < maxChunkReadCount {
			maxReadCount = maxChunkReadCount
		}
	}
	r.countedChunkCount.Add(1)
	count, err = r.countRange(paths.start, end, maxReadCount)
	return count, false, err
}

// shareRange tries to start a worker for the last part of r, and returns the end of the rest.
func (p *pass) shareRange(r pathRange) (_ []byte, err error) {
	shared := r
	shared.start = p.cache.findMiddleStart(p.tree, r)
	if current, _ := p.cache.getChunk(p.tree, r.start); shared.start == nil && !bytes.Equal(current.start, r.start) {
		shared.start, err = p.findSplitPath(r)
	}
	if shared.start == nil || err != nil || !p.workers.TryGo(func() error { return p.addRange(shared) }) {
		return r.end, err
	}
	return shared.start, nil
}

// findSplitPath returns a path within r that differs from r.start at the earliest byte, and there by about the most, or nil.
func (p *pass) findSplitPath(r pathRange) (splitPath []byte, err error) {
	reader := &rangeReader{pass: p}
	defer func() { err = errors.Join(err, reader.Close()) }()
	if err := reader.openCursors(); err != nil {
		return nil, err
	}
	for i := 0; i < len(r.start) && splitPath == nil; i++ {
		for step := 1; int(r.start[i])+step <= 0xff; step *= 2 {
			target := append(r.start[:i:i], r.start[i]+byte(step))
			if !isBefore(target, r.end) {
				break
			}
			path, found := reader.seekAnyPath(target, r.end)
			if !found {
				break
			}
			splitPath = bytes.Clone(path)
		}
	}
	return splitPath, nil
}
