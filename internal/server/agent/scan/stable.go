package scan

import (
	"context"
	"errors"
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

// ErrUnstable means that a file changed while it was being hashed.
var ErrUnstable = errors.New("the file is being written")

// waitForNextTimestamp reports whether every write from now on gives a ctime other than that of
// stat. It waits for the end of a fine tick, but not of a coarse one or for a ctime in the future.
func waitForNextTimestamp(stat dataset.Stat) bool {
	age := time.Since(time.Unix(0, stat.CtimeNanos))
	if stat.CtimeNanos%int64(time.Second) == 0 {
		return age >= coarseTick
	}
	if age < -fineTick {
		return false
	}
	time.Sleep(fineTick - age)
	return true
}

// HashStableFile hashes file, whose metadata was stat beforehand. It returns ErrUnstable if the
// metadata differs afterwards, or when a page of the tree is complete.
func HashStableFile(ctx context.Context, file dataset.File, stat dataset.Stat, options content.HashOptions) (content.Hash, error) {
	checkStat := func() error {
		current, err := file.GetStat()
		if err == nil && current != stat {
			return ErrUnstable
		}
		return err
	}
	if storePage := options.StorePage; storePage != nil {
		options.StorePage = func(id content.PageID, page []byte) error {
			if err := checkStat(); err != nil {
				return err
			}
			return storePage(id, page)
		}
	}
	hash, err := content.HashFile(ctx, file, stat.Size, options)
	if statErr := checkStat(); statErr != nil {
		return hash, statErr
	}
	return hash, err
}
