// Package directoryid tells whether one path names the same directory for two processes.
package directoryid

import (
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// lookupTimeout bounds the wait for a hung mount.
const lookupTimeout = 2 * time.Second

// GetIdentity returns nil unless path is certainly on a local file system.
func GetIdentity(path string) *pb.DirectoryIdentity {
	result := make(chan *pb.DirectoryIdentity, 1)
	go func() { result <- readIdentity(path) }()
	select {
	case identity := <-result:
		return identity
	case <-time.After(lookupTimeout):
		return nil
	}
}
