package backup

import (
	"context"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// requestWaitTimeout is how long a request waits for the backup that it has started.
	requestWaitTimeout = time.Second
	// failureDelay separates a failed backup from the next requested one.
	failureDelay = 10 * time.Second
)

// RequestBackup implements pb.BackupsServer.
func (s *Schedule) RequestBackup(ctx context.Context, request *pb.BackupPosition) (*pb.BackupPosition, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return &pb.BackupPosition{LogIndex: s.RequestPosition(ctx, request.LogIndex)}, nil
}

// RequestPosition returns a durability log index that the newest backup includes, or 0. If that is below
// minLogIndex, it starts a backup and waits for it briefly.
func (s *Schedule) RequestPosition(ctx context.Context, minLogIndex uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, requestWaitTimeout)
	defer cancel()
	for {
		s.mutex.Lock()
		path, logIndex, attemptEnded := s.newestPath, s.newestLogIndex, s.attemptEnded
		s.mutex.Unlock()
		if basePath := getBasePath(path); !s.isPresent(ctx, path) || basePath != path && !s.isPresent(ctx, basePath) {
			logIndex = 0
		}
		if logIndex >= minLogIndex || ctx.Err() != nil {
			return logIndex
		}
		select {
		case s.requests <- struct{}{}:
			select {
			case <-attemptEnded:
			case <-ctx.Done():
			}
		case <-attemptEnded:
		case <-ctx.Done():
		}
	}
}

// isPresent reports whether the backup at path can still be opened before ctx ends. A hung disk blocks one goroutine.
func (s *Schedule) isPresent(ctx context.Context, path string) bool {
	results := s.presenceChecks.DoChan(path, func() (any, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		return nil, file.Close()
	})
	select {
	case result := <-results:
		return result.Err == nil
	case <-ctx.Done():
		return false
	}
}
