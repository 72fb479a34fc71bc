package audit

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const inventoryName = "audit-inventory"

// inventory has a lower bound on the records of every segment. It is safe for concurrent use.
type inventory struct {
	state *statedir.Store
	// saveMutex orders the writes to state, and mutex guards the rest.
	saveMutex, mutex sync.Mutex
	sizes            map[string]uint64
	// decidedBeforeNanos is that of pb.AuditInventory.
	decidedBeforeNanos map[string]int64
	isChanged          bool
	// currentName is the segment of the latest append.
	currentName string
}

func loadInventory(state *statedir.Store, logger *slog.Logger) *inventory {
	saved := &pb.AuditInventory{}
	data, err := state.Read(inventoryName)
	if err == nil {
		err = proto.Unmarshal(data, saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("the inventory of the audit log is unreadable, so earlier losses of records are not known", "error", err)
	}
	result := &inventory{state: state, sizes: map[string]uint64{}, decidedBeforeNanos: map[string]int64{}}
	maps.Copy(result.decidedBeforeNanos, saved.GetDecidedBeforeNs())
	maps.Copy(result.sizes, saved.GetSegmentSizes())
	return result
}

func (i *inventory) raiseSize(segmentName string, size int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if known, found := i.sizes[segmentName]; !found || known < uint64(size) {
		i.sizes[segmentName], i.isChanged = uint64(size), true
	}
}

func (i *inventory) getSizes() map[string]uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.sizes)
}

// markDecided sets decidedBeforeNanos for the segments after inheritedName.
func (i *inventory) markDecided(inheritedName string, nanos int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for name := range i.sizes {
		if name > inheritedName && strings.HasSuffix(name, segmentSuffix) && i.decidedBeforeNanos[name] < nanos {
			i.decidedBeforeNanos[name], i.isChanged = nanos, true
		}
	}
}

func (i *inventory) getDecidedBeforeNanos() map[string]int64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.decidedBeforeNanos)
}

// setChanged returns the previous value.
func (i *inventory) setChanged(isChanged bool) (wasChanged bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	wasChanged, i.isChanged = i.isChanged, isChanged
	return wasChanged
}

func (i *inventory) saveChanges() error {
	i.saveMutex.Lock()
	defer i.saveMutex.Unlock()
	if !i.setChanged(false) {
		return nil
	}
	data, err := proto.Marshal(&pb.AuditInventory{SegmentSizes: i.getSizes(), DecidedBeforeNs: i.getDecidedBeforeNanos()})
	if err == nil {
		err = i.state.Write(inventoryName, data)
	}
	if err != nil {
		i.setChanged(true)
	}
	return err
}
