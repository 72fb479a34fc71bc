package recovery

import (
	"cmp"
	"context"
	"io"
	"os"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

// readSource calls restore with the backup file at path, or with a replica that `core reset` has moved there.
func (r *restoration) readSource(
	ctx context.Context, path string, restore func(*pb.BackupHeader, func() (*pb.RaftSnapshotChunk, error)) error,
) error {
	s := r.core
	file, err := os.Open(path)
	if err != nil {
		return errcode.New(errcode.Invalid, "open the backup: %w", err)
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		if _, err := s.readResetReplica(ctx, path); err != nil {
			return errcode.New(errcode.Invalid, "%q is no intact replica that 'fedstore core reset' has moved aside: %v",
				path, err)
		}
		r.isResetReplica = true
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		return restore(backup.NewHeader(s.Trust.GetDirectory(), s.Config.Site), s.streamResetReplica(ctx, path))
	}
	reader, err := backup.Open(file)
	if err != nil {
		return err
	}
	if expected, actual := s.Trust.GetDirectory().GetFederationId(), reader.Header.GetFederationId(); expected != actual {
		return errcode.New(errcode.Invalid, "%q is a backup of federation %q, but this core belongs to %q",
			path, actual, expected)
	}
	return restore(reader.Header, reader.ReadChunk)
}

// streamResetReplica reads the replica at root in the background until ctx ends.
func (s stoppedCore) streamResetReplica(
	ctx context.Context, root string,
) (receive func() (*pb.RaftSnapshotChunk, error)) {
	var readError error
	chunks := make(chan *pb.RaftSnapshotChunk)
	go func() {
		defer close(chunks)
		readError = consensus.BackUpResetReplica(s.replica, root, func(chunk *pb.RaftSnapshotChunk) error {
			select {
			case chunks <- chunk:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	return func() (*pb.RaftSnapshotChunk, error) {
		if chunk, isOpen := <-chunks; isOpen {
			return chunk, nil
		}
		return nil, cmp.Or(readError, io.EOF)
	}
}
