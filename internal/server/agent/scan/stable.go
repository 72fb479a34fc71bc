package scan

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// Two writes within one tick of the file system's clock get the same ctime.
const (
	// fineTick is twice the longest kernel tick.
	fineTick = 20 * time.Millisecond
	// coarseTick covers file systems that store whole seconds, or even seconds.
	coarseTick = 2*time.Second + fineTick
)

const (
	// tailSize is the number of bytes at the end of a growing file that tell an append from a rewrite.
	tailSize = 16 << 10
	// maxTailReadCount bounds the attempts to read them between two changes.
	maxTailReadCount = 16
	// maxAppendTickCount bounds the wait for a write call that has begun to extend a file.
	maxAppendTickCount = 10
)

var (
	// errUnstable means that a file changed while it was being hashed.
	errUnstable   = errors.New("the file is being written")
	errGrown      = fmt.Errorf("%w, and has grown", errUnstable)
	errCredential = dataset.ErrCredential
	errOffline    = errors.New("the file may be on tape")
)

// getTick returns how long after stat was observed every write gives another ctime. The file system's
// clock had reached that ctime at the observation, so its offset from the agent's clock does not matter.
func getTick(stat dataset.Stat) time.Duration {
	if stat.CtimeNanos%int64(time.Second) == 0 {
		return coarseTick
	}
	return fineTick
}

// stableFile is an open file that should still have the metadata that the scan found.
type stableFile struct {
	dataset.File
	stat dataset.Stat
	// allowsGrowth accepts a file that has become longer, and hasGrown is set when one has.
	allowsGrowth, hasGrown bool
	// reportInspection is the ReportProgress of a dataset.InspectingReader.
	reportInspection func(readByteCount int) error
}

// ReadAt returns errCredential instead of a block in which it finds a credential.
func (f *stableFile) ReadAt(data []byte, offset int64) (int, error) {
	reader := dataset.InspectingReader{File: f.File, Size: f.stat.Size, ReportProgress: f.reportInspection}
	return reader.ReadAt(data, offset)
}

func (f *stableFile) checkStat() error {
	_, err := f.getCheckedStat()
	return err
}

func (f *stableFile) getCheckedStat() (dataset.Stat, error) {
	current, err := f.GetFreshStat()
	// An append sets the file's times before it extends the file.
	for range maxAppendTickCount {
		if err != nil || !f.allowsGrowth || current == f.stat || current.Size != f.stat.Size {
			break
		}
		time.Sleep(fineTick)
		current, err = f.GetFreshStat()
	}
	switch {
	case err != nil || current == f.stat:
		return current, err
	case current.Size <= f.stat.Size || current.Inode != f.stat.Inode || current.Type != f.stat.Type:
		return current, errUnstable
	case !f.allowsGrowth:
		return current, errGrown
	}
	f.hasGrown = true
	return current, nil
}

func (f *stableFile) readTail() ([]byte, error) {
	tail := make([]byte, min(f.stat.Size, tailSize))
	_, err := f.File.ReadAt(tail, int64(f.stat.Size)-int64(len(tail)))
	return tail, err
}

// adoptLength advances f.stat past any growth since the scan found it, and returns the bytes with which the file
// ended at that length. A file that grows between every two calls is taken to be appended to.
func (f *stableFile) adoptLength() ([]byte, error) {
	for readCount := 1; ; readCount++ {
		tail, readErr := f.readTail()
		current, err := f.getCheckedStat()
		if err != nil || current == f.stat || readCount == maxTailReadCount {
			return tail, cmp.Or(err, readErr)
		}
		f.stat = current
	}
}

// hashContent returns errUnstable if the metadata differs afterwards, or when a page of the tree is
// complete. A file that has grown is stable if its scanned length has the same hash twice, and still ends
// with the same bytes.
func (f *stableFile) hashContent(ctx context.Context, options content.HashOptions) (content.Hash, error) {
	var tail []byte
	if f.allowsGrowth {
		var err error
		if tail, err = f.adoptLength(); err != nil {
			return content.Hash{}, err
		}
	}
	if storePage := options.StorePage; storePage != nil {
		options.StorePage = func(id content.PageID, page []byte) error {
			if err := f.checkStat(); err != nil {
				return err
			}
			return storePage(id, page)
		}
	}
	hash, err := content.HashFile(ctx, f, f.stat.Size, options)
	if errors.Is(err, errCredential) {
		return hash, err
	}
	if statErr := f.checkStat(); statErr != nil {
		return hash, statErr
	}
	if !f.hasGrown {
		return hash, err
	}
	options.StorePage = nil
	secondHash, secondErr := content.HashFile(ctx, f, f.stat.Size, options)
	secondTail, tailErr := f.readTail()
	if cmp.Or(err, secondErr, tailErr) != nil || secondHash != hash || !bytes.Equal(secondTail, tail) {
		return hash, errUnstable
	}
	return hash, nil
}
