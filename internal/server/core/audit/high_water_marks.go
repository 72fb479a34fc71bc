package audit

import (
	"time"

	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/node/locallog"
)

const spaceCheckInterval = 2 * time.Second

// NewServices, called before the first Append, returns the services that keep the log's sizes at other sites and
// watch the free space of its disks.
func (l *Log) NewServices(runtime *node.Runtime) []node.Service {
	l.marks = locallog.NewHighWaterMarks(runtime, l.inventory)
	return []node.Service{l.marks.Run, locallog.NewSpaceMonitor(runtime, l.mirror, spaceCheckInterval)}
}

// TakeSizes implements locallog.Log. An image that lacks any record lacks the latest one.
func (i *inventory) TakeSizes() map[string]uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return map[string]uint64{i.currentName: i.sizes[i.currentName]}
}

func (i *inventory) recordAppend(segmentName string, size int) {
	i.raiseSize(segmentName, size)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.currentName = segmentName
}

// RequireSizes implements locallog.Log.
func (i *inventory) RequireSizes(sizes map[string]uint64) {
	for name, size := range sizes {
		i.raiseSize(name, int(size))
	}
}
