// Package readpositions keeps a client's lookups from returning an older state than its earlier ones did. Each reply has the
// log positions of the state that it has read. Later lookups send them, and a core answers only once it has applied them.
package readpositions

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const fileNameFormat = "%d-%d-%x"

// Tracker holds the latest position that a client has read in each Raft group. It is safe for concurrent use.
//
// On disk, each position is an empty file named GROUP-INDEX-SITE_HASH, for the processes that start later. The files are not
// synced, and a failure to write one does not fail the lookup. A process removes only files whose positions it has
// superseded, so concurrent processes need no lock.
type Tracker struct {
	// directory is empty if the positions are kept only in memory.
	directory string
	// encoded has the values of positions. Its bytes are never modified.
	encoded atomic.Pointer[List]

	// mutex guards the maps, whose keys are groups.
	mutex     sync.Mutex
	positions map[uint32]Position
	fileNames map[uint32][]string
}

// NewTracker loads the positions in directory, which may be empty or absent.
func NewTracker(directory string) *Tracker {
	t := &Tracker{directory: directory, positions: map[uint32]Position{}, fileNames: map[uint32][]string{}}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		var position Position
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &position.Group, &position.Index, &position.SiteHash); err == nil {
			t.addPosition(nil, position)
			t.fileNames[position.Group] = append(t.fileNames[position.Group], entry.Name())
		}
	}
	t.encodePositions()
	return t
}

// AddToRequest makes a lookup with consistency require the positions, and report its own.
func (t *Tracker) AddToRequest(consistency *pb.Consistency) {
	consistency.TracksReads, consistency.ReadPositions = true, *t.encoded.Load()
}

// RecordReply takes the positions in the reply to a lookup with consistency. It does nothing for a nil Tracker.
func (t *Tracker) RecordReply(consistency *pb.Consistency, received List) {
	if t == nil || len(received) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for position := range received.IteratePositions() {
		if !t.addPosition(consistency.GetReadPositions(), position) {
			continue
		}
		if t.encodePositions(); t.directory != "" {
			t.savePosition(t.positions[position.Group])
		}
	}
}

// addPosition requires t.mutex.
func (t *Tracker) addPosition(sent List, received Position) (isChanged bool) {
	current, isKnown := t.positions[received.Group]
	// The core has checked a position that was sent. Its reply is lower only if no log reaches that one, as after an undone restore.
	if isKnown && !sent.HasPosition(current) {
		received.Index = max(current.Index, received.Index)
		if received.SiteHash != current.SiteHash {
			received.SiteHash = 0 // Neither core is known to have the other's state.
		}
	}
	t.positions[received.Group] = received
	return received != current
}

// encodePositions requires t.mutex.
func (t *Tracker) encodePositions() {
	encoded := make(List, 0, len(t.positions)*positionSize)
	for _, position := range t.positions {
		encoded = encoded.AppendPosition(position)
	}
	t.encoded.Store(&encoded)
}

// savePosition requires t.mutex.
func (t *Tracker) savePosition(position Position) {
	name := fmt.Sprintf(fileNameFormat, position.Group, position.Index, position.SiteHash)
	_ = os.Mkdir(t.directory, 0o700) // WriteFile fails if it is absent.
	if os.WriteFile(filepath.Join(t.directory, name), nil, 0o600) != nil {
		return
	}
	for _, superseded := range t.fileNames[position.Group] {
		if superseded != name {
			_ = os.Remove(filepath.Join(t.directory, superseded)) // An outdated file is harmless.
		}
	}
	t.fileNames[position.Group] = []string{name}
}
