package statedir

import (
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/pagecache"
)

// evictionInterval bounds how long the page cache hides a damaged copy from Repair.
const evictionInterval = time.Hour

// evictIfDue makes the next read of each copy of names go to its disk. It requires s.mutex.
func (s *Store) evictIfDue(names []string) {
	if time.Since(s.lastEviction) < evictionInterval {
		return
	}
	s.lastEviction = time.Now()
	for _, directory := range s.directories {
		// The read that follows reports a failure.
		_, _ = diskguard.CallIn(s.getDisk(directory), func() (any, error) {
			for _, name := range names {
				if file, err := os.Open(filepath.Join(directory, name)); err == nil {
					_, _ = pagecache.EvictPages(file), file.Close()
				}
			}
			return nil, nil
		})
	}
}
