package totals

import (
	"bytes"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// divider finds the ends of the chunks of a range. That is the serial part of a count, so for a current tree it reads
// only keys, and those of the index and of the copies concurrently. Every archived version has a copy.
type divider struct {
	end []byte
	// seekBefore finds the next entry of the source. It may also return one at or after its end, which may be nil.
	seekBefore   func(target, end []byte) ([]byte, bool)
	closeEntries func() error
	// copyEnds has the path of every chunkPathCount-th copy, and is closed after the last one before end.
	copyEnds   chan []byte
	copyEnd    []byte
	copyReader errgroup.Group
	stopped    chan struct{}
}

// openDivider returns a divider of [start, end), which the caller must close.
func (p *pass) openDivider(start, end []byte) (*divider, error) {
	d := &divider{end: end, copyEnds: make(chan []byte, 4), stopped: make(chan struct{})}
	if !p.source.IsCurrentTree {
		versions, err := p.source.OpenVersions(p.shard, p.durability)
		if err != nil {
			return nil, err
		}
		d.seekBefore, d.closeEntries = func(target, _ []byte) ([]byte, bool) { return versions.Seek(target) }, versions.Close
		close(d.copyEnds)
		return d, nil
	}
	entries, err := index.NewEntryCursor(p.shard, p.source.Collection.Id)
	if err != nil {
		return nil, err
	}
	d.closeEntries = entries.Close
	d.seekBefore = func(target, end []byte) ([]byte, bool) {
		if end == nil {
			return entries.Seek(target)
		}
		return entries.SeekBefore(target, end) // Deleted originals may follow end.
	}
	copies, err := contentstate.NewCopyCursor(p.durability, p.source.Collection.Id)
	if err != nil {
		return nil, errors.Join(err, entries.Close())
	}
	d.copyReader.Go(func() error {
		defer close(d.copyEnds)
		d.sendCopyEnds(copies, start)
		return copies.Close()
	})
	return d, nil
}

func (d *divider) sendCopyEnds(copies *contentstate.CopyCursor, start []byte) {
	for hasCopy, copyCount := copies.Seek(start), 0; hasCopy; hasCopy, copyCount = copies.Next(), copyCount+1 {
		path, _ := copies.GetVersion()
		if !isBefore(path, d.end) {
			return
		}
		if copyCount == chunkPathCount {
			select {
			case d.copyEnds <- bytes.Clone(path):
				copyCount = 0
			case <-d.stopped:
				return
			}
		}
	}
}

// findPartEnd returns the end of the chunk at start, which is the previous result or the start of the range.
func (d *divider) findPartEnd(start []byte) []byte {
	for isOpen := true; isOpen && bytes.Compare(d.copyEnd, start) <= 0; {
		d.copyEnd, isOpen = <-d.copyEnds
	}
	end, target := d.copyEnd, bytes.Clone(start)
	if end == nil {
		end = d.end
	}
	for entryCount := 0; ; entryCount++ {
		path, found := d.seekBefore(target, end)
		if !found || !isBefore(path, end) {
			return end
		}
		if entryCount == 2*chunkPathCount {
			return bytes.Clone(path)
		}
		target = names.AppendSuccessor(target[:0], path)
	}
}

func (d *divider) Close() error {
	close(d.stopped)
	return errors.Join(d.copyReader.Wait(), d.closeEntries())
}
