package destination

import (
	"errors"
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// Files of the state directory. runMarkerName exists during a run, and only where lockName cannot be locked.
const lockName, runMarkerName = "lock", "running"

var errMirrorBusy = errcode.New(errcode.Unavailable, "another fetch --mirror is writing it")

// lockMirror admits one run to the state directory, until unlock is called and directory is closed.
func lockMirror(directory *openDirectory) (unlock func(), _ error) {
	// Released clients lock only the directory, which a network file system does not show to other machines.
	if tryLock(directory.handle, exclusiveLock) == lockBusy {
		return nil, errMirrorBusy
	}
	file, err := directory.root.OpenFile(lockName, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	state := tryLockState(file)
	if state == lockAcquired {
		return func() { _ = file.Close() }, nil
	}
	if _ = file.Close(); state == lockBusy {
		return nil, errMirrorBusy
	}
	return createRunMarker(directory.root)
}

func createRunMarker(root *os.Root) (remove func(), _ error) {
	file, err := root.OpenFile(runMarkerName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil, errcode.New(errcode.Unavailable, "another fetch --mirror is writing it, or was killed; the file system has no "+
			"locks, so remove %s/%s once no such command runs", mirrorDirectoryName, runMarkerName)
	} else if err != nil {
		return nil, err
	}
	_ = file.Close() // It is empty.
	return func() { _ = root.Remove(runMarkerName) }, nil
}
