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
	"strconv"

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
	// decoderBytes is counted for each compressed stream and ZIP member, since one that yields nothing costs time too.
	// It does not exceed a tar header, so that small members cannot use up the limit long before their output does.
	decoderBytes = 512
	// maxZstdWindowBytes is the largest window of the zstd command without --long or --ultra.
	maxZstdWindowBytes = 8 << 20

	tarMagicOffset, tarBlockSize       = 257, 512
	tarChecksumOffset, tarChecksumSize = 148, 8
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
	// zstdDecoders keeps the window of each layer for its next stream. They have no goroutines, and need no Close.
	zstdDecoders [maxLayerCount]*zstd.Decoder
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
	case isTarHeader(head):
		// With the file itself, tar.Reader seeks past the rest of each member.
		if file, isFile := rest.(*io.SectionReader); isFile {
			return a.inspectTar(io.NewSectionReader(file, 0, file.Size()))
		}
		return a.inspectTar(io.MultiReader(bytes.NewReader(head), rest))
	// A split ZIP file begins with a marker.
	case bytes.HasPrefix(head, []byte(zipSignature)), bytes.HasPrefix(head, []byte("PK\x07\x08"+zipSignature)),
		bytes.HasPrefix(head, []byte("PK00"+zipSignature)):
		return a.inspectZip(openInput())
	case bytes.HasPrefix(head, []byte("\x1f\x8b\x08")):
		a.remainingBytes -= decoderBytes
		decoder, err := gzip.NewReader(openInput())
		return err == nil && a.inspectMember(decoder)
	case bytes.HasPrefix(head, []byte("BZh")):
		a.remainingBytes -= decoderBytes
		a.bzip2Bytes += decoderBytes
		return a.inspectMember(bzip2Reader{a, bzip2.NewReader(openInput())})
	// The output of pzstd begins with a skippable frame.
	case bytes.HasPrefix(head, []byte("\x28\xb5\x2f\xfd")),
		len(head) > 0 && head[0]>>4 == 5 && bytes.HasPrefix(head[1:], []byte("\x2a\x4d\x18")):
		a.remainingBytes -= decoderBytes
		decoder, err := a.openZstd(openInput())
		return err == nil && a.inspectMember(decoder)
	}
	return false
}

func (a *archiveInspector) openZstd(input io.Reader) (_ *zstd.Decoder, err error) {
	if decoder := a.zstdDecoders[a.layerCount]; decoder != nil {
		return decoder, decoder.Reset(input)
	}
	a.zstdDecoders[a.layerCount], err = zstd.NewReader(input,
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
	return a.zstdDecoders[a.layerCount], err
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

// sumTarHeader returns the checksum of the first block of head, whose checksum field counts as spaces.
func sumTarHeader(head []byte) uint64 {
	sum := uint64(' ' * tarChecksumSize)
	for offset, value := range head[:tarBlockSize] {
		if offset < tarChecksumOffset || offset >= tarChecksumOffset+tarChecksumSize {
			sum += uint64(value)
		}
	}
	return sum
}

// isTarHeader also accepts a volume label and the V7 format, which have no magic.
func isTarHeader(head []byte) bool {
	if len(head) < tarBlockSize {
		return false
	}
	if bytes.HasPrefix(head[tarMagicOffset:], []byte("ustar")) {
		return true
	}
	checksum, err := strconv.ParseUint(string(bytes.Trim(head[tarChecksumOffset:][:tarChecksumSize], " \x00")), 8, 32)
	return err == nil && checksum == sumTarHeader(head)
}

// inspectTar continues after an end marker, since tar files may be concatenated.
func (a *archiveInspector) inspectTar(input io.Reader) bool {
	for archive := tar.NewReader(input); a.remainingBytes > 0; {
		// A header is also returned with tar.ErrInsecurePath.
		header, err := archive.Next()
		if header == nil {
			buffered := bufio.NewReader(input) // It returns input if that is buffered already.
			if !errors.Is(err, io.EOF) || !skipTarPadding(buffered) {
				return false
			}
			input, archive = buffered, tar.NewReader(buffered)
		} else if a.inspectMember(archive) {
			return true
		}
	}
	return false
}

// skipTarPadding discards blocks of zeros, and reports whether another block follows.
func skipTarPadding(input *bufio.Reader) bool {
	for {
		block, err := input.Peek(tarBlockSize)
		if err != nil || bytes.Count(block, []byte{0}) < tarBlockSize {
			return err == nil
		}
		_, _ = input.Discard(tarBlockSize)
	}
}

// inspectZip searches for local headers, because zip.Reader needs the directory at the end of the file, which a
// member of another archive cannot seek to.
func (a *archiveInspector) inspectZip(input *bufio.Reader) bool {
	for a.remainingBytes > 0 {
		_, skipErr := io.Copy(io.Discard, zipDataReader{input})
		if _, err := input.Peek(len(zipSignature) + zipHeaderSize); skipErr != nil || err != nil {
			return false
		}
		if a.inspectZipMember(input) {
			return true
		}
	}
	return false
}

// inspectZipMembersInBlock searches the ZIP members that begin in block, which is at offset in file. A later segment
// of a split ZIP file and a self-extracting one have no signature at their start.
func (a *archiveInspector) inspectZipMembersInBlock(file *io.SectionReader, block []byte, offset int64) bool {
	var input bufio.Reader
	for end := offset + int64(len(block)); a.remainingBytes > 0; block = block[1:] {
		block = skipToZipSignature(block)
		if len(block) == 0 {
			return false
		}
		input.Reset(io.MultiReader(bytes.NewReader(block), io.NewSectionReader(file, end, file.Size())))
		if a.inspectZipMember(&input) {
			return true
		}
	}
	return false
}

// skipToZipSignature returns the rest of block from its first zipSignature, which its end may truncate.
func skipToZipSignature(block []byte) []byte {
	if index := bytes.Index(block, []byte(zipSignature)); index >= 0 {
		return block[index:]
	}
	block = block[max(0, len(block)-len(zipSignature)):]
	for !bytes.HasPrefix([]byte(zipSignature), block) {
		block = block[1:]
	}
	return block
}

// inspectZipMember searches the member at the start of input. It consumes nothing if input has no header there.
func (a *archiveInspector) inspectZipMember(input *bufio.Reader) bool {
	header, err := input.Peek(len(zipSignature) + zipHeaderSize)
	if err != nil || !bytes.HasPrefix(header, []byte(zipSignature)) {
		return false
	}
	order, fields := binary.LittleEndian, header[len(zipSignature):]
	flags, method, size := order.Uint16(fields[2:]), order.Uint16(fields[4:]), order.Uint32(fields[14:])
	a.remainingBytes -= decoderBytes
	// Compressed data has the signature by chance.
	if method > maxZipMethod {
		_, _ = input.Discard(len(zipSignature))
		return false
	}
	nameSize, extra := int(order.Uint16(fields[22:])), make([]byte, order.Uint16(fields[24:]))
	_, _ = input.Discard(len(header) + nameSize)
	_, _ = io.ReadFull(input, extra) // The next Peek fails too.
	var member io.Reader = input
	if flags&zipDescriptorFlag == 0 {
		member = io.LimitReader(input, getZipMemberSize(size, extra))
	} else if method != zip.Deflate {
		member = &describedMemberReader{input: input}
	}
	if method == zip.Deflate {
		member = flate.NewReader(member)
	}
	return a.inspectMember(member)
}

// getZipMemberSize takes the compressed size and the extra field of a local header.
func getZipMemberSize(size uint32, extra []byte) int64 {
	// A ZIP64 record has its ID and length, and then the plain and the compressed size.
	const zip64ID, zip64RecordSize = 1, 20
	order := binary.LittleEndian
	for size == math.MaxUint32 && len(extra) >= zip64RecordSize {
		if order.Uint16(extra) == zip64ID {
			return int64(order.Uint64(extra[12:]))
		}
		extra = extra[min(len(extra), 4+int(order.Uint16(extra[2:]))):]
	}
	return int64(size)
}

// describedMemberReader ends before the first zipSignature that follows a descriptor with the member's size. Any
// earlier one belongs to a ZIP file within the member.
type describedMemberReader struct {
	input *bufio.Reader
	size  uint32
	// tail has the last bytes that were read.
	tail [16]byte
}

func (r *describedMemberReader) Read(data []byte) (int, error) {
	size, err := zipDataReader{r.input}.Read(data)
	if errors.Is(err, io.EOF) && size == 0 && !r.hasDescriptor() {
		size, err = r.input.Read(data[:min(len(data), 1)])
	}
	addedSize := min(size, len(r.tail))
	copy(r.tail[copy(r.tail[:], r.tail[addedSize:]):], data[size-addedSize:size])
	r.size += uint32(size)
	return size, err
}

// hasDescriptor accepts an optional signature, a checksum, and the compressed and plain sizes in 4 or 8 bytes each.
func (r *describedMemberReader) hasDescriptor() bool {
	for _, fieldSize := range []uint32{4, 8} {
		remainder := r.size - binary.LittleEndian.Uint32(r.tail[16-2*fieldSize:]) - 2*fieldSize
		if remainder == 4 || remainder == 8 {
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
