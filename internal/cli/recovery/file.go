package recovery

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// A backup file is backupMagic, a pb.BackupHeader, pb.RaftSnapshotChunks, and the SHA-256 of all
// that. Each message follows its size as a varint.
const (
	backupMagic         = "FEDSTORE BACKUP\n"
	backupFormatVersion = 1
)

// writeBackup writes the chunks that receive returns before io.EOF.
func writeBackup(file io.Writer, header *pb.BackupHeader, receive func() (*pb.RaftSnapshotChunk, error)) error {
	hash := sha256.New()
	output := io.MultiWriter(file, hash)
	header.FormatVersion = backupFormatVersion
	_, err := io.WriteString(output, backupMagic)
	for message := proto.Message(header); err == nil; {
		if _, err = protodelim.MarshalTo(output, message); err == nil {
			message, err = receive()
		}
	}
	if errors.Is(err, io.EOF) {
		_, err = file.Write(hash.Sum(nil))
	}
	return err
}

// backupReader reads a backup whose checksum is correct.
type backupReader struct {
	header *pb.BackupHeader
	input  *bufio.Reader
}

// openBackup verifies the whole file and reads its header.
func openBackup(file *os.File) (*backupReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	magic, expected, hash := make([]byte, len(backupMagic)), make([]byte, sha256.Size), sha256.New()
	contentSize := info.Size() - sha256.Size
	if _, err := file.ReadAt(magic, 0); err != nil || string(magic) != backupMagic || contentSize < int64(len(magic)) {
		return nil, errcode.New(errcode.Invalid, "%q is not a file written by 'fedstore core backup'", file.Name())
	}
	_, hashErr := io.Copy(hash, io.NewSectionReader(file, 0, contentSize))
	if _, err := file.ReadAt(expected, contentSize); err != nil || hashErr != nil {
		return nil, errors.Join(hashErr, err)
	}
	if actual := hash.Sum(nil); !bytes.Equal(expected, actual) {
		return nil, errcode.New(errcode.Corrupt, "%q is truncated or corrupt: it ends in checksum %x, but its content has %x", file.Name(), expected, actual)
	}
	reader := &backupReader{header: &pb.BackupHeader{}, input: bufio.NewReader(io.NewSectionReader(file, int64(len(magic)), contentSize-int64(len(magic))))}
	if err := reader.readMessage(reader.header); err != nil {
		return nil, err
	}
	if version := reader.header.GetFormatVersion(); version != backupFormatVersion {
		return nil, errcode.New(errcode.Invalid, "%q has backup format %d; this program reads format %d", file.Name(), version, backupFormatVersion)
	}
	return reader, nil
}

func (r *backupReader) readMessage(message proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: transport.MaxMessageSize}).UnmarshalFrom(r.input, message); err != nil {
		return errcode.New(errcode.Invalid, "read the backup: %v", err)
	}
	return nil
}

func (r *backupReader) readChunk() (*pb.RaftSnapshotChunk, error) {
	chunk := &pb.RaftSnapshotChunk{}
	return chunk, r.readMessage(chunk)
}
