package dataset

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// maxUnpackedBytes bounds the work for one file. A byte counts once for each layer that yields it.
	maxUnpackedBytes = 8 << 20
	// maxLayerCount admits a compressed tar file inside another one.
	maxLayerCount = 4
	// A decoder that yields nothing has still allocated its window or decoded a block, which counts as these sizes.
	flateDecoderBytes, blockDecoderBytes = 4 << 10, 256 << 10
	// maxZstdWindowBytes is the largest window of the zstd command without --long or --ultra.
	maxZstdWindowBytes = 8 << 20

	tarMagicOffset = 257
	// A ZIP member begins with zipSignature, zipHeaderSize further bytes, its name and its extra field.
	zipSignature, zipHeaderSize = "PK\x03\x04", 26
)

// archiveInspector searches the members of one file, whose end may be missing. A damaged member is searched as far
// as it can be decoded.
type archiveInspector struct {
	remainingBytes, layerCount int
}

// meteredReader ends when inspector has no remainingBytes.
type meteredReader struct {
	inspector *archiveInspector
	source    io.Reader
}

func (r meteredReader) Read(data []byte) (int, error) {
	if r.inspector.remainingBytes <= 0 {
		return 0, io.EOF
	}
	size, err := r.source.Read(data)
	r.inspector.remainingBytes -= size
	return size, err
}

// inspectHead reports whether the content that begins with head holds a credential. rest follows head.
func (a *archiveInspector) inspectHead(head []byte, rest io.Reader) bool {
	if hasPlainCredential(head) {
		return true
	}
	if a.layerCount == maxLayerCount {
		return false
	}
	switch {
	case bytes.HasPrefix(head[min(len(head), tarMagicOffset):], []byte("ustar")):
		return a.inspectTar(tar.NewReader(io.MultiReader(bytes.NewReader(head), rest)))
	case bytes.HasPrefix(head, []byte(zipSignature)):
		return a.inspectZip(head)
	case bytes.HasPrefix(head, []byte("\x1f\x8b\x08")):
		a.remainingBytes -= flateDecoderBytes
		decoder, err := gzip.NewReader(bytes.NewReader(head))
		return err == nil && a.inspectMember(decoder)
	case bytes.HasPrefix(head, []byte("BZh")):
		a.remainingBytes -= blockDecoderBytes
		return a.inspectMember(bzip2.NewReader(bytes.NewReader(head)))
	case bytes.HasPrefix(head, []byte("\x28\xb5\x2f\xfd")):
		a.remainingBytes -= blockDecoderBytes
		decoder, err := zstd.NewReader(bytes.NewReader(head),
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

// inspectZip searches for local headers, because zip.Reader needs the directory at the end of the file.
func (a *archiveInspector) inspectZip(head []byte) bool {
	for a.remainingBytes > 0 {
		_, head, _ = bytes.Cut(head, []byte(zipSignature))
		if len(head) < zipHeaderSize {
			return false
		}
		order := binary.LittleEndian
		method, nameSize, extraSize := order.Uint16(head[4:]), int(order.Uint16(head[22:])), int(order.Uint16(head[24:]))
		data := head[min(len(head), zipHeaderSize+nameSize+extraSize):]
		a.remainingBytes -= flateDecoderBytes
		var member io.Reader
		if method == zip.Deflate {
			member = flate.NewReader(bytes.NewReader(data))
		} else {
			// The header may lack the size. This loop also finds the members of a ZIP file that is stored in data.
			data, _, _ = bytes.Cut(data, []byte(zipSignature))
			member = bytes.NewReader(data)
		}
		if a.inspectMember(member) {
			return true
		}
	}
	return false
}
