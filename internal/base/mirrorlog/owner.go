package mirrorlog

import (
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/diskguard"
)

// ownerCheckInterval is how long a passed check holds for a state directory with the same inode and mtime.
const ownerCheckInterval = time.Second

type ownerCheck struct {
	checkDirectory func(stateDirectory string) error
	// lastPasses is indexed by disk.
	lastPasses []atomic.Pointer[passedCheck]
}

type passedCheck struct {
	info      fs.FileInfo
	startTime time.Time
}

// WithOwnerCheck, called before the first use of l, makes it treat a disk as failed while checkDirectory refuses its
// state directory. checkDirectory guards its own calls, and may be nil. It returns l.
func (l *Log) WithOwnerCheck(checkDirectory func(stateDirectory string) error) *Log {
	if checkDirectory != nil {
		l.owners = &ownerCheck{checkDirectory, make([]atomic.Pointer[passedCheck], len(l.disks))}
	}
	return l
}

func (l *Log) checkOwner(diskIndex int) error {
	if l.owners == nil {
		return nil
	}
	disk, lastPass, startTime := l.disks[diskIndex], &l.owners.lastPasses[diskIndex], time.Now()
	info, err := diskguard.CallIn(disk, func() (fs.FileInfo, error) { return os.Stat(disk.Path) })
	if err != nil {
		return err
	}
	if last := lastPass.Load(); last != nil && startTime.Sub(last.startTime) < ownerCheckInterval &&
		os.SameFile(last.info, info) && last.info.ModTime().Equal(info.ModTime()) {
		return nil
	}
	if err := l.owners.checkDirectory(disk.Path); err != nil {
		return err
	}
	lastPass.Store(&passedCheck{info, startTime})
	return nil
}
