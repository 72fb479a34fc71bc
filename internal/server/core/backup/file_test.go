package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func encodeBackup(t testing.TB) []byte {
	var content bytes.Buffer
	_, err := writeContent(&content, NewHeader(nil, "north"), func(send func(*pb.RaftSnapshotChunk) error) error {
		return errors.Join(send(&pb.RaftSnapshotChunk{Pairs: []byte("pairs")}), send(&pb.RaftSnapshotChunk{IsLast: true}))
	})
	require.NoError(t, err)
	return content.Bytes()
}

func openContent(t testing.TB, content []byte) (*Reader, error) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return Open(file)
}

func addChecksum(content []byte) []byte {
	checksum := sha256.Sum256(content)
	return slices.Concat(content, checksum[:])
}

func TestBackupRoundTripsAndRejectsAnyDamage(t *testing.T) {
	content := encodeBackup(t)
	reader, err := openContent(t, content)
	require.NoError(t, err)
	require.Equal(t, "north", reader.Header.GetSite())
	chunk, err := reader.ReadChunk()
	require.NoError(t, err)
	require.Equal(t, "pairs", string(chunk.GetPairs()))

	for i := range content {
		flipped := bytes.Clone(content)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, content[:i]} {
			_, err := openContent(t, damaged)
			require.Contains(t, []errcode.Code{errcode.Invalid, errcode.Corrupt}, errcode.Get(err), "byte %d", i)
		}
	}
	_, err = openContent(t, addChecksum([]byte(backupMagic+"\x02\x08\x03")))
	require.ErrorContains(t, err, "backup format 3")
}

func FuzzOpenBackup(f *testing.F) {
	content := encodeBackup(f)
	f.Add(content[len(backupMagic) : len(content)-sha256.Size])
	f.Add([]byte("\xff\xff\xff\xff\x7f"))
	f.Fuzz(func(t *testing.T, messages []byte) {
		reader, err := openContent(t, addChecksum(append([]byte(backupMagic), messages...)))
		for err == nil {
			_, err = reader.ReadChunk()
		}
		require.Equal(t, errcode.Invalid, errcode.Get(err))
	})
}

func TestBackupKeepsAFileThatAppearsWhileItIsWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	_, err := WriteFile(path, NewHeader(nil, "north"), func(func(*pb.RaftSnapshotChunk) error) error {
		return os.WriteFile(path, []byte("other"), 0o600)
	}, 1<<20)
	require.ErrorContains(t, err, "never replaces a file")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "other", string(content))
}

func TestUnconfirmedBackupHasTheTimeOfItsLog(t *testing.T) {
	states := []*pb.RaftAppliedState{{TimeNs: 30}, {TimeNs: 20}, {TimeNs: 10}}
	require.EqualValues(t, 20, GetStateTime(&pb.BackupHeader{TimeNs: 90}, states).UnixNano())
	require.EqualValues(t, 90, GetStateTime(&pb.BackupHeader{TimeNs: 90, IsConfirmed: true}, states).UnixNano())
}

func TestBackupPathNeverNamesAnEmptyFile(t *testing.T) {
	directory := t.TempDir()
	for i := range 200 {
		temporaryPath, path := filepath.Join(directory, fmt.Sprint("temporary", i)), filepath.Join(directory, fmt.Sprint(i))
		require.NoError(t, os.WriteFile(temporaryPath, []byte("backup"), 0o600))
		result := make(chan error, 1)
		go func() { result <- renameExclusively(temporaryPath, path) }()
		info, err := os.Lstat(path)
		for err != nil && len(result) == 0 {
			info, err = os.Lstat(path)
		}
		require.NoError(t, <-result)
		require.True(t, err != nil || info.Size() > 0, "an interruption would leave an empty file")
	}
}
