package backup

import (
	"cmp"
	"os"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// Summary describes an intact backup file.
type Summary struct {
	Path   string
	Header *pb.BackupHeader
	// States is indexed by raftgroup.ID, and includes access and durability.
	States []*pb.RaftAppliedState
}

// ReadSummary verifies the backup at path, and its base if it is an increment.
func ReadSummary(path string) (*Summary, error) {
	summary := &Summary{Path: path}
	err := readFile(path, func(reader *Reader) (err error) {
		summary.Header = reader.Header
		for group := raftgroup.Access; err == nil && group < max(reader.Header.GroupCount, raftgroup.GetIndexID(0)); group++ {
			var state *pb.RaftAppliedState
			err = reader.readGroup(func(chunk *pb.RaftSnapshotChunk) error {
				state = cmp.Or(state, chunk.GetHeader().GetState())
				return nil
			})
			summary.States = append(summary.States, state)
		}
		if err == nil && reader.Header.FormatVersion == incrementFormatVersion {
			return readBase(path, reader.Header, func(*Reader) error { return nil })
		}
		return err
	})
	return summary, err
}

// SendGroup verifies the backup at path, and calls send with the chunks of group.
func SendGroup(path string, group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	return readFile(path, func(reader *Reader) error {
		if reader.Header.FormatVersion == incrementFormatVersion {
			return reader.sendIncrementGroup(path, group, send)
		}
		return reader.sendGroup(group, send)
	})
}

// sendGroup requires that no chunk has been read.
func (r *Reader) sendGroup(group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	for range group {
		if err := r.readGroup(func(*pb.RaftSnapshotChunk) error { return nil }); err != nil {
			return err
		}
	}
	return r.readGroup(send)
}

func readFile(path string, read func(*Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return errcode.New(errcode.Invalid, "open the backup: %w", err)
	}
	defer file.Close()
	reader, err := Open(file)
	if err != nil {
		return err
	}
	return read(reader)
}

// readGroup calls visit with the chunks of the next group.
func (r *Reader) readGroup(visit func(*pb.RaftSnapshotChunk) error) error {
	for {
		chunk, err := r.ReadChunk()
		if err == nil {
			err = visit(chunk)
		}
		if err != nil || chunk.IsLast {
			return err
		}
	}
}
