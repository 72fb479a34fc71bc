package destination

import (
	"io"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

// A block is written front to back into a hole, so it is complete if its last tailSize bytes are not zero. For the
// other complete blocks, a marker file beside the shared partial file has the byte 1 at the block's index. Both are
// guesses, which are safe because Commit hashes a resumed file.
const tailSize = 512

func (f *File) getMarkerName() string {
	return formatTemporaryName(xxhash.Sum64String(f.getName()), xxhash.Sum64String(f.getSharedName()), partialSuffix)
}

// markZeroTail records a complete block if it ends in zeros. After an error, a later fetch transfers it again.
func (f *File) markZeroTail(blockIndex uint64, data []byte) {
	if len(data) < content.BlockSize || !blob.IsZero(data[len(data)-tailSize:]) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isPrivate {
		return
	}
	if f.markers == nil {
		_ = f.parent.withOpen(openOrCreate, func(parent *openDirectory) (err error) {
			if f.markers, err = parent.openName(f.getMarkerName(), os.O_RDWR); err != nil {
				f.markers, err = parent.root.OpenFile(f.getMarkerName(), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
			}
			return err
		})
	}
	f.hasMarkers = true
	_, _ = f.markers.WriteAt([]byte{1}, int64(blockIndex))
}

// readMarkers returns one byte for each block.
func (f *File) readMarkers(parent *openDirectory) []byte {
	markers := make([]byte, content.GetBlockCount(f.version.GetSize()))
	if file, err := parent.openName(f.getMarkerName(), os.O_RDONLY); err == nil {
		defer file.Close()
		f.hasMarkers = true
		_, _ = io.ReadFull(file, markers) // The file ends at the last marked block.
	}
	return markers
}

func (f *File) closeMarkers() {
	_ = f.markers.Close() // It may be nil.
	f.markers = nil
}

func (f *File) removeMarkers() {
	if f.hasMarkers {
		f.closeMarkers()
		f.removePartial(f.getMarkerName())
		f.hasMarkers = false
	}
}
