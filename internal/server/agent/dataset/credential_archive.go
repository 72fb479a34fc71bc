package dataset

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// The work for one file is at most maxUnpackedBytes plus maxExpansionFactor times its size. A byte counts once
	// for each layer that yields it.
	maxUnpackedBytes, maxExpansionFactor = 8 << 20, 100
	// maxBzip2Bytes bounds what one file's bzip2 streams yield, since they decode at only about 20 MB/s.
	maxBzip2Bytes = 256 << 20
	// inputBufferSize is the size in bytes of one read from a compressed file or a ZIP file.
	inputBufferSize = 64 << 10
	// maxLayerCount admits a compressed tar file inside another one.
	maxLayerCount = 4
	// A decoder that yields nothing has still allocated its window or decoded a block, which counts as these sizes.
	flateDecoderBytes, blockDecoderBytes = 4 << 10, 256 << 10
	// maxZstdWindowBytes is the largest window of the zstd command without --long or --ultra.
	maxZstdWindowBytes = 8 << 20

	tarMagicOffset = 257
	// A ZIP member begins with zipSignature, zipHeaderSize further bytes, its name and its extra field.
	zipSignature, zipHeaderSize = "PK\x03\x04", 26
	// zipDescriptorFlag means that a member's size follows its data. No method has a number above maxZipMethod.
	zipDescriptorFlag, maxZipMethod = 8, 99
)

// archiveInspector searches the members of one file, whose end may be missing. A damaged member is searched as far
// as it can be decoded.
type archiveInspector struct {
	remainingBytes, bzip2Bytes int64
	layerCount                 int
	// reportProgress is as in InspectingReader.
	reportProgress func(readByteCount int) error
	// err is the first failure to read the file or to report progress. It ends the search.
	err error
}

func newArchiveInspector(fileSize uint64) *archiveInspector {
	size := int64(min(fileSize, math.MaxInt64/(2*maxExpansionFactor)))
	return &archiveInspector{remainingBytes: maxUnpackedBytes + maxExpansionFactor*size}
}

// recordProgress takes the result of a read from the file, or zero values after a read from a member.
func (a *archiveInspector) recordProgress(readByteCount int, err error) error {
	if (err == nil || errors.Is(err, io.EOF)) && a.reportProgress != nil {
		err = cmp.Or(a.reportProgress(readByteCount), err)
	}
	if err != nil && !errors.Is(err, io.EOF) && a.err == nil {
		a.err, a.remainingBytes = err, 0
	}
	return err
}

// observedFile passes the result of each read to inspector.
type observedFile struct {
	inspector *archiveInspector
	file      io.ReaderAt
}

func (f observedFile) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.file.ReadAt(data, offset)
	return size, f.inspector.recordProgress(size, err)
}

// meteredReader ends when inspector has no remainingBytes.
type meteredReader struct {
	inspector *archiveInspector
	source    io.Reader
}

func (r meteredReader) Read(data []byte) (int, error) {
	if r.inspector.remainingBytes <= 0 || r.inspector.recordProgress(0, nil) != nil {
		return 0, io.EOF
	}
	size, err := r.source.Read(data)
	r.inspector.remainingBytes -= int64(size)
	return size, err
}

// bzip2Reader ends when the streams of inspector have yielded maxBzip2Bytes.
type bzip2Reader struct {
	inspector *archiveInspector
	decoder   io.Reader
}

func (r bzip2Reader) Read(data []byte) (int, error) {
	if r.inspector.bzip2Bytes >= maxBzip2Bytes {
		return 0, io.EOF
	}
	size, err := r.decoder.Read(data)
	r.inspector.bzip2Bytes += int64(size)
	return size, err
}

// inspectHead reports whether the content that begins with head holds a credential. rest follows head, and is read
// only if the content is an archive or is compressed.
func (a *archiveInspector) inspectHead(head []byte, rest io.Reader) bool {
	if hasPlainCredential(head) {
		return true
	}
	if a.layerCount == maxLayerCount {
		return false
	}
	openInput := func() *bufio.Reader {
		return bufio.NewReaderSize(io.MultiReader(bytes.NewReader(head), rest), min(len(head), inputBufferSize)+zipHeaderSize)
	}
	switch {
	case bytes.HasPrefix(head[min(len(head), tarMagicOffset):], []byte("ustar")):
		// With the file itself, tar.Reader seeks past the rest of each member.
		if file, isFile := rest.(*io.SectionReader); isFile {
			return a.inspectTar(tar.NewReader(io.NewSectionReader(file, 0, file.Size())))
		}
		return a.inspectTar(tar.NewReader(io.MultiReader(bytes.NewReader(head), rest)))
	case bytes.HasPrefix(head, []byte(zipSignature)):
		return a.inspectZip(openInput())
	case bytes.HasPrefix(head, []byte("\x1f\x8b\x08")):
		a.remainingBytes -= flateDecoderBytes
		decoder, err := gzip.NewReader(openInput())
		return err == nil && a.inspectMember(decoder)
	case bytes.HasPrefix(head, []byte("BZh")):
		a.remainingBytes -= blockDecoderBytes
		return a.inspectMember(bzip2Reader{a, bzip2.NewReader(openInput())})
	case bytes.HasPrefix(head, []byte("\x28\xb5\x2f\xfd")):
		a.remainingBytes -= blockDecoderBytes
		decoder, err := zstd.NewReader(openInput(),
			zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		if err != nil {
			return false
		}
		defer decoder.Close()
		return a.inspectMember(decoder)
	}
	return false
}

func (a *archiveInspector) inspectMember(member io.Reader) bool {
	head := bufferpool.Get(content.BlockSize)
	defer bufferpool.Put(head)
	a.layerCount++
	defer func() { a.layerCount-- }()
	metered := meteredReader{a, member}
	size, _ := io.ReadFull(metered, head)
	return a.inspectHead(head[:size], metered)
}

func (a *archiveInspector) inspectTar(archive *tar.Reader) bool {
	for a.remainingBytes > 0 {
		// A header is also returned with tar.ErrInsecurePath.
		if header, _ := archive.Next(); header == nil {
			return false
		}
		if a.inspectMember(archive) {
			return true
		}
	}
	return false
}

// inspectZip searches for local headers, because zip.Reader needs the directory at the end of the file, which a
// member of another archive cannot seek to.
func (a *archiveInspector) inspectZip(input *bufio.Reader) bool {
	for a.remainingBytes > 0 {
		_, skipErr := io.Copy(io.Discard, zipDataReader{input})
		header, err := input.Peek(len(zipSignature) + zipHeaderSize)
		if skipErr != nil || err != nil {
			return false
		}
		order, fields := binary.LittleEndian, header[len(zipSignature):]
		flags, method, size := order.Uint16(fields[2:]), order.Uint16(fields[4:]), order.Uint32(fields[14:])
		a.remainingBytes -= flateDecoderBytes
		// Compressed data has the signature by chance.
		if method > maxZipMethod {
			_, _ = input.Discard(len(zipSignature))
			continue
		}
		_, _ = input.Discard(len(header) + int(order.Uint16(fields[22:])) + int(order.Uint16(fields[24:])))
		var member io.Reader = input
		if flags&zipDescriptorFlag == 0 && size != math.MaxUint32 {
			member = io.LimitReader(input, int64(size))
		} else if method != zip.Deflate {
			// This loop then finds the members of a ZIP file that is stored in the member.
			member = zipDataReader{input}
		}
		if method == zip.Deflate {
			member = flate.NewReader(member)
		}
		if a.inspectMember(member) {
			return true
		}
	}
	return false
}

// zipDataReader ends before the next zipSignature of input.
type zipDataReader struct{ input *bufio.Reader }

func (r zipDataReader) Read(data []byte) (int, error) {
	if _, err := r.input.Peek(len(zipSignature)); err != nil {
		return r.input.Read(data)
	}
	// The last bytes of window may begin a signature.
	window, _ := r.input.Peek(min(r.input.Buffered(), len(data)+len(zipSignature)-1))
	size := bytes.Index(window, []byte(zipSignature))
	if size == 0 {
		return 0, io.EOF
	} else if size < 0 {
		size = len(window) - len(zipSignature) + 1
	}
	return r.input.Read(data[:size])
}
