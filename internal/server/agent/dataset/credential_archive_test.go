package dataset

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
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
	case "sized zip":
		archive := zip.NewWriter(&packed)
		for _, member := range members {
			size := uint64(len(member))
			writer, err := archive.CreateRaw(&zip.FileHeader{Name: "member", CompressedSize64: size, UncompressedSize64: size})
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
	_, err := InspectingReader{File: strings.NewReader(keyInBzip2), Size: uint64(len(keyInBzip2))}.ReadAt(make([]byte, 20), 0)
	require.ErrorIs(t, err, ErrCredential, "the bzip2 block ends after the first read")
	exhausted := archiveInspector{remainingBytes: maxUnpackedBytes, bzip2Bytes: maxBzip2Bytes}
	require.False(t, exhausted.inspectHead([]byte(keyInBzip2), bytes.NewReader(nil)))
}

func TestUnpackingIsBounded(t *testing.T) {
	members := slices.Repeat([][]byte{make([]byte, content.BlockSize)}, 2*maxUnpackedBytes/content.BlockSize)
	for _, format := range []string{"zip", "gzip", "zstd"} {
		inspector := archiveInspector{remainingBytes: maxUnpackedBytes}
		require.False(t, inspector.inspectHead(packMembers(t, format, members...), bytes.NewReader(nil)))
		require.InDelta(t, 0, inspector.remainingBytes, maxLayerCount*content.BlockSize, format)
	}
}

// inspectFile returns the result of reading the first block of file, and the bytes that the search has read.
func inspectFile(file []byte) (readByteCount int, _ error) {
	reader := InspectingReader{File: bytes.NewReader(file), Size: uint64(len(file)), ReportProgress: func(size int) error {
		readByteCount += size
		return nil
	}}
	_, err := reader.ReadAt(make([]byte, min(len(file), content.BlockSize)), 0)
	return readByteCount, err
}

func generateNoise(size int) []byte {
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	return noise
}

func TestCredentialIsFoundAnywhereInAnArchive(t *testing.T) {
	key, noise := []byte("FSST\x01\x00key"), generateNoise(content.BlockSize+50_000)
	formats := []string{"zip", "stored zip", "sized zip", "tar", "gzip", "zstd"}
	for _, format := range formats {
		members := append(slices.Collect(slices.Chunk(noise, 997)), noise, bytes.Repeat([]byte("text"), 1<<17))
		_, err := inspectFile(packMembers(t, format, members...))
		require.NoError(t, err, format)
		for _, memberCount := range []int{len(members) - 2, len(members) - 1, len(members)} {
			_, err = inspectFile(packMembers(t, format, append(members[:memberCount:memberCount], key)...))
			require.ErrorIs(t, err, ErrCredential, "%s after %d members", format, memberCount)
		}
		for _, outer := range formats {
			_, err = inspectFile(packMembers(t, outer, noise, packMembers(t, format, noise, key)))
			require.ErrorIs(t, err, ErrCredential, "%s in %s", format, outer)
			_, err = inspectFile(packMembers(t, outer, packMembers(t, format, noise), key))
			require.ErrorIs(t, err, ErrCredential, "after %s in %s", format, outer)
		}
	}
}

func TestOnlyArchivesAreReadPastTheirHead(t *testing.T) {
	noise := generateNoise(16 * content.BlockSize)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(noise)
	require.NoError(t, writer.Close())
	for _, file := range [][]byte{noise, compressed.Bytes(), packMembers(t, "tar", noise)} {
		readByteCount, err := inspectFile(file)
		require.NoError(t, err)
		require.Less(t, readByteCount, 2*content.BlockSize)
	}
}

func TestFailedSearchOfAnArchiveIsAnError(t *testing.T) {
	for _, format := range []string{"zip", "tar", "gzip", "zstd"} {
		file := packMembers(t, format, generateNoise(2*content.BlockSize), nil)
		reader := InspectingReader{
			File: bytes.NewReader(file), Size: uint64(len(file)), ReportProgress: func(int) error { return context.Canceled },
		}
		_, err := reader.ReadAt(make([]byte, content.BlockSize), 0)
		require.ErrorIs(t, err, context.Canceled, format)
	}
}

func TestCredentialIsFoundInVariantsOfEachFormat(t *testing.T) {
	key := []byte("FSST\x01\x00key")
	oldTar := packMembers(t, "tar", []byte("label"), key)
	clear(oldTar[tarMagicOffset:tarBlockSize])
	copy(oldTar[tarChecksumOffset:], fmt.Sprintf("%06o\x00 ", sumTarHeader(oldTar)))
	tarWithZip := packMembers(t, "tar", packMembers(t, "zip", []byte("sheet"), nil), key)
	var largeZip bytes.Buffer
	archive, order := zip.NewWriter(&largeZip), binary.LittleEndian
	extra := order.AppendUint64(order.AppendUint64([]byte{1, 0, 16, 0}, 0), uint64(len(tarWithZip)))
	writer, err := archive.CreateRaw(&zip.FileHeader{Name: "member", Extra: extra})
	require.NoError(t, err)
	_, err = writer.Write(tarWithZip)
	require.NoError(t, errors.Join(err, archive.Flush()))
	order.PutUint32(largeZip.Bytes()[18:], math.MaxUint32)

	for name, file := range map[string][]byte{
		"skippable zstd frame": slices.Concat([]byte("\x50\x2a\x4d\x18\x01\x00\x00\x00x"), packMembers(t, "zstd", key)),
		"tar without magic":    oldTar,
		"concatenated tar":     slices.Concat(packMembers(t, "tar", nil), make([]byte, tarBlockSize), packMembers(t, "tar", key)),
		"split zip":            slices.Concat([]byte("PK\x07\x08"), packMembers(t, "zip", key)),
		"zip of one part":      slices.Concat([]byte("PK00"), packMembers(t, "zip", key)),
		"zip with descriptor":  packMembers(t, "stored zip", []byte("text"), tarWithZip),
		"zip64":                largeZip.Bytes(),
	} {
		_, err := inspectFile(file)
		assert.ErrorIs(t, err, ErrCredential, name)
	}
}

func TestCredentialIsFoundAfterManySmallCompressedMembers(t *testing.T) {
	const emptyBzip2 = "BZh9\x17\x72\x45\x38\x50\x90\x00\x00\x00\x00"
	for _, format := range []string{"bzip2", "zstd", "gzip", "zip"} {
		member := []byte(emptyBzip2)
		if format != "bzip2" {
			member = packMembers(t, format)
		}
		members := append(slices.Repeat([][]byte{member}, 2500), packMembers(t, "zstd", []byte("FSST\x01\x00key")))
		_, err := inspectFile(packMembers(t, "zstd", members...))
		assert.ErrorIs(t, err, ErrCredential, format)
	}
}

func TestCredentialIsFoundInAZipMemberAtAnyOffset(t *testing.T) {
	key, noise := []byte("FSST\x01\x00key"), generateNoise(2*content.BlockSize)
	hashFile := func(parts ...[]byte) error {
		file := slices.Concat(parts...)
		size := uint64(len(file))
		_, err := content.HashFile(t.Context(), InspectingReader{File: bytes.NewReader(file), Size: size}, size, content.HashOptions{})
		return err
	}
	for _, format := range []string{"zip", "stored zip", "sized zip"} {
		for _, offset := range []int{1, content.BlockSize - 20, content.BlockSize - 3, content.BlockSize - 1, len(noise)} {
			require.NoError(t, hashFile(noise[:offset], packMembers(t, format, noise[:100]), []byte(zipSignature)))
			assert.ErrorIs(t, hashFile(noise[:offset], packMembers(t, format, key), noise), ErrCredential,
				"%s at offset %d", format, offset)
		}
	}
	truncatedZip := packMembers(t, "sized zip", noise)[:100]
	assert.ErrorIs(t, hashFile(packMembers(t, "sized zip", slices.Concat(noise, truncatedZip), key)), ErrCredential)
}

func TestZipMembersWithinABlockAreNotReadAgain(t *testing.T) {
	file := append([]byte("stub"), packMembers(t, "sized zip", make([][]byte, 1000)...)...)
	readByteCount, err := inspectFile(file)
	require.NoError(t, err)
	require.Zero(t, readByteCount)
}
