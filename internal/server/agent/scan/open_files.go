package scan

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// reportWriter passes path, the entry name of the entered directory, to ReportWriter if the kernel knows that it is open
// or mapped for writing. It precedes the stat of path, which therefore has the writes of a process that has just closed it.
func (e *examiner) reportWriter(path, name string) {
	if !e.directory.IsLocal() {
		return
	}
	if stat, err := e.getStat(e.directory, name); err != nil || stat.Type != pb.EntryType_ENTRY_TYPE_FILE {
		return
	}
	descriptor, err := e.directory.OpenFile(name)
	if err != nil {
		if !dataset.IsAbsent(err) {
			e.ReportFailure(path, wrapReadError("read", err))
		}
		return
	}
	defer descriptor.Close()
	if release, isBusy := e.directory.AcquireLease(descriptor); isBusy {
		e.ReportWriter(path)
	} else if release != nil {
		release()
	}
}
