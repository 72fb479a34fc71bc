// Package backup reads and writes backups of the metadata, and takes a core's periodic ones.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// A backup file is backupMagic, a pb.BackupHeader, pb.RaftSnapshotChunks, and the SHA-256 of all
// that. Each message follows its size as a varint.
const (
	backupMagic         = "FEDSTORE BACKUP\n"
	backupFormatVersion = 1
	temporaryPattern    = ".fedstore-backup-*"
	// syncIntervalBytes keeps each sync much shorter than that of a disk that counts as hung.
	syncIntervalBytes = 16 << 20
	readSizeBytes     = 1 << 20
)

// Source calls send with each chunk of a backup.
type Source func(send func(*pb.RaftSnapshotChunk) error) error

// NewHeader returns the header of a backup that site starts now.
func NewHeader(registry *pb.SiteRegistry, site string) *pb.BackupHeader {
	return &pb.BackupHeader{
		FormatVersion: backupFormatVersion, FederationId: registry.GetFederationId(), Site: site,
		TimeNs: time.Now().UnixNano(), GroupCount: raftgroup.GetIndexID(registry.GetIndexShardCount()),
	}
}

// ErrTooLarge is returned for a backup that exceeds its limit.
var ErrTooLarge = errors.New("the backup exceeds its size limit")

// WriteFile stores a backup of at most maxBytes durably at path, which must not exist.
func WriteFile(path string, header *pb.BackupHeader, source Source, maxBytes int64) (sizeBytes int64, err error) {
	written, err := writeToDisk(diskguard.Directory{Path: filepath.Dir(path)}, path, header, source, maxBytes)
	return written.sizeBytes, err
}

// writtenFile has the size of a backup, and the SHA-256 at its end.
type writtenFile struct {
	sizeBytes int64
	checksum  []byte
}

// guardedWriter writes to a file on disk, and syncs it after each syncIntervalBytes.
type guardedWriter struct {
	disk      diskguard.Directory
	file      *os.File
	sizeBytes int64
}

func (w *guardedWriter) Write(data []byte) (int, error) {
	data = bytes.Clone(data) // An abandoned call outlives the caller's buffer.
	isSyncDue := w.sizeBytes%syncIntervalBytes+int64(len(data)) >= syncIntervalBytes
	count, err := diskguard.CallIn(w.disk, func() (int, error) { return w.file.Write(data) })
	w.sizeBytes += int64(count)
	if err == nil && isSyncDue {
		err = w.disk.RunCall(w.file.Sync)
	}
	return count, err
}

// writeToDisk is WriteFile with the guard of the disk of path.
func writeToDisk(
	disk diskguard.Directory, path string, header *pb.BackupHeader, source Source, maxBytes int64,
) (written writtenFile, err error) {
	file, err := disk.OpenFile(func() (*os.File, error) { return os.CreateTemp(filepath.Dir(path), temporaryPattern) })
	if err != nil {
		return writtenFile{}, errcode.New(errcode.Invalid, "create %q: %w", path, err)
	}
	defer func() { _ = disk.RunCall(func() error { return os.Remove(file.Name()) }) }()
	writer := &guardedWriter{disk: disk, file: file}
	written.checksum, err = writeContent(writer, header, func(send func(*pb.RaftSnapshotChunk) error) error {
		return source(func(chunk *pb.RaftSnapshotChunk) error {
			if maxBytes -= int64(proto.Size(chunk)); maxBytes < 0 {
				return ErrTooLarge
			}
			return send(chunk)
		})
	})
	if err = errors.Join(err, disk.RunCall(file.Sync), disk.CloseFile(file)); err != nil {
		return writtenFile{}, err
	}
	if err := disk.RunCall(func() error { return renameExclusively(file.Name(), path) }); err != nil {
		return writtenFile{}, err
	}
	written.sizeBytes = writer.sizeBytes
	return written, disk.RunCall(func() error { return statedir.SyncDirectory(filepath.Dir(path)) })
}

// CheckUnusedPath fails if a backup at path would replace a file.
func CheckUnusedPath(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return errcode.New(errcode.Invalid, "%q exists; a backup never replaces a file", path)
	}
	return nil
}

// renameExclusively fails if path exists, and may leave temporaryPath. path never names a partial file. Removable disks
// and network file systems may lack hard links; the check and the rename are then two calls.
func renameExclusively(temporaryPath, path string) error {
	if os.Link(temporaryPath, path) == nil {
		return nil
	}
	if err := CheckUnusedPath(path); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func writeContent(file io.Writer, header *pb.BackupHeader, source Source) (checksum []byte, _ error) {
	hash := sha256.New()
	output := io.MultiWriter(file, hash)
	if _, err := io.WriteString(output, backupMagic); err != nil {
		return nil, err
	}
	if _, err := protodelim.MarshalTo(output, header); err != nil {
		return nil, err
	}
	err := source(func(chunk *pb.RaftSnapshotChunk) error {
		_, err := protodelim.MarshalTo(output, chunk)
		return err
	})
	if checksum = hash.Sum(nil); err == nil {
		_, err = file.Write(checksum)
	}
	return checksum, err
}

// Reader reads a backup whose checksum is correct.
type Reader struct {
	Header   *pb.BackupHeader
	input    *bufio.Reader
	checksum []byte
}

// Open verifies the whole file and reads its header.
func Open(file *os.File) (*Reader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	magic, contentSize := make([]byte, len(backupMagic)), info.Size()-sha256.Size
	if _, err := file.ReadAt(magic, 0); err != nil || string(magic) != backupMagic || contentSize < int64(len(magic)) {
		return nil, errcode.New(errcode.Invalid, "%q is not a file written by 'fedstore core backup'", file.Name())
	}
	checksum, err := verifyChecksum(file.Name(), io.NewSectionReader(file, 0, info.Size()), contentSize)
	if err != nil {
		return nil, err
	}
	reader := &Reader{Header: &pb.BackupHeader{}, checksum: checksum, input: bufio.NewReader(io.NewSectionReader(file, int64(len(magic)), contentSize-int64(len(magic))))}
	if err := reader.readMessage(reader.Header); err != nil {
		return nil, err
	}
	if version := reader.Header.GetFormatVersion(); version != backupFormatVersion && version != incrementFormatVersion {
		return nil, errcode.New(errcode.Invalid, "%q has backup format %d; this program reads formats up to %d", file.Name(), version, incrementFormatVersion)
	}
	return reader, nil
}

// readFirstIndex returns the log index of the first group of the backup at path, which it does not verify.
func readFirstIndex(path string) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := &Reader{input: bufio.NewReader(file)}
	if _, err := reader.input.Discard(len(backupMagic)); err != nil {
		return 0, err
	}
	if err := reader.readMessage(&pb.BackupHeader{}); err != nil {
		return 0, err
	}
	chunk, err := reader.ReadChunk()
	return chunk.GetHeader().GetState().GetIndex(), err
}

// verifyChecksum returns the rest of input, which must be the SHA-256 of its first contentSize bytes.
func verifyChecksum(path string, input io.Reader, contentSize int64) (checksum []byte, err error) {
	hash := sha256.New()
	if _, err := io.CopyBuffer(hash, io.LimitReader(input, contentSize), make([]byte, readSizeBytes)); err != nil {
		return nil, err
	}
	if checksum, err = io.ReadAll(io.LimitReader(input, sha256.Size+1)); err != nil {
		return nil, err
	}
	if actual := hash.Sum(nil); !bytes.Equal(checksum, actual) {
		return nil, errcode.New(errcode.Corrupt, "%q is truncated or corrupt: it ends in checksum %x, but its content has %x", path, checksum, actual)
	}
	return checksum, nil
}

func (r *Reader) readMessage(message proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: transport.MaxMessageSize}).UnmarshalFrom(r.input, message); err != nil {
		return errcode.New(errcode.Invalid, "read the backup: %v", err)
	}
	return nil
}

// ReadChunk returns the next chunk.
func (r *Reader) ReadChunk() (*pb.RaftSnapshotChunk, error) {
	chunk := &pb.RaftSnapshotChunk{}
	return chunk, r.readMessage(chunk)
}

// AppendState appends the position of the group that chunk begins, if any.
func AppendState(states []*pb.RaftAppliedState, chunk *pb.RaftSnapshotChunk) []*pb.RaftAppliedState {
	if chunk.GetHeader() == nil {
		return states
	}
	return append(states, chunk.Header.GetState())
}

// GetStateTime returns the time up to which a backup with header and the groups' states has every change of
// access and of durable copies. Without a majority's confirmation, only its last log entries tell.
func GetStateTime(header *pb.BackupHeader, states []*pb.RaftAppliedState) time.Time {
	timeNanos := header.GetTimeNs()
	if !header.GetIsConfirmed() {
		for _, state := range states[:min(len(states), len(Indexes{}))] {
			timeNanos = min(timeNanos, state.GetTimeNs())
		}
	}
	return time.Unix(0, timeNanos).UTC()
}
