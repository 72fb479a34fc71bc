package dataset

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
)

// packMembers returns an archive of format. A compressed format holds a tar file.
func packMembers(t *testing.T, format string, members ...[]byte) []byte {
	var packed bytes.Buffer
	var output io.WriteCloser
	var err error
	switch format {
	case "zip", "stored zip":
		archive, method := zip.NewWriter(&packed), map[string]uint16{"zip": zip.Deflate, "stored zip": zip.Store}[format]
		for _, member := range members {
			writer, err := archive.CreateHeader(&zip.FileHeader{Name: "member", Method: method})
			require.NoError(t, err)
			_, err = writer.Write(member)
			require.NoError(t, err)
		}
		require.NoError(t, archive.Close())
		return packed.Bytes()
	case "tar":
		archive := tar.NewWriter(&packed)
		for _, member := range members {
			require.NoError(t, archive.WriteHeader(&tar.Header{Name: "/member", Size: int64(len(member))}))
			_, err = archive.Write(member)
			require.NoError(t, err)
		}
		require.NoError(t, archive.Close())
		return packed.Bytes()
	case "gzip":
		output = gzip.NewWriter(&packed)
	default:
		output, err = zstd.NewWriter(&packed)
		require.NoError(t, err)
	}
	_, err = output.Write(packMembers(t, "tar", members...))
	require.NoError(t, err)
	require.NoError(t, output.Close())
	return packed.Bytes()
}

func TestArchivedCredentialIsFound(t *testing.T) {
	key, text, noise := []byte("FSST\x01\x00key"), []byte("text"), make([]byte, 2*content.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	formats := []string{"zip", "stored zip", "tar", "gzip", "zstd"}
	for _, format := range formats {
		archive := packMembers(t, format, text, key)
		require.True(t, HasCredential(archive), format)
		require.True(t, HasCredential(packMembers(t, format, text, key, noise)[:content.BlockSize]), format)
		for _, outer := range formats {
			require.True(t, HasCredential(packMembers(t, outer, text, archive)), "%s in %s", format, outer)
		}
		harmless := packMembers(t, format, text, noise[:100])
		for size := range len(harmless) + 1 {
			require.False(t, HasCredential(harmless[:size]), "%d bytes of %s", size, format)
		}
	}
	const keyInBzip2 = "\x42\x5a\x68\x39\x31\x41\x59\x26\x53\x59\x5b\x3a\x15\x66\x00\x00\x01\x47\x80\x60\x00\x01" +
		"\x00\x0c\x00\x02\x08\x00\x20\x20\x00\x22\x06\x47\xa1\x0c\x08\xc6\x3e\xa3\xc8\x2e\xe4\x8a\x70\xa1\x20\xb6\x74\x2a\xcc"
	require.True(t, HasCredential([]byte(keyInBzip2)))
}

func TestUnpackingIsBounded(t *testing.T) {
	members := slices.Repeat([][]byte{make([]byte, content.BlockSize)}, 2*maxUnpackedBytes/content.BlockSize)
	for _, format := range []string{"zip", "gzip", "zstd"} {
		inspector := archiveInspector{remainingBytes: maxUnpackedBytes}
		require.False(t, inspector.inspectHead(packMembers(t, format, members...), bytes.NewReader(nil)))
		require.InDelta(t, 0, inspector.remainingBytes, maxLayerCount*content.BlockSize, format)
	}
}
