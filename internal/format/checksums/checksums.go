// Package checksums writes the manifest of a project, in the format that `b3sum --check` reads.
package checksums

import (
	"io"
	"strings"

	"github.com/fedstore/fedstore/internal/format/content"
)

var pathEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)

// Writer counts and hashes the lines of a manifest.
type Writer struct {
	output    io.Writer
	hasher    *content.Hasher
	fileCount uint64
}

// NewWriter returns a Writer that passes each line to output in one call.
func NewWriter(output io.Writer) *Writer {
	hasher := content.NewHasher()
	return &Writer{output: io.MultiWriter(hasher, output), hasher: hasher}
}

// AddFile writes the line of one regular file.
func (w *Writer) AddFile(path, hexHash string) error {
	line := hexHash + "  " + pathEscaper.Replace(path) + "\n"
	if strings.Contains(line, `\`) {
		line = `\` + line
	}
	w.fileCount++
	_, err := io.WriteString(w.output, line)
	return err
}

// GetSummary returns the number of lines and the BLAKE3 hash of the manifest.
func (w *Writer) GetSummary() (fileCount uint64, manifestHash []byte) {
	hash := w.hasher.Sum()
	return w.fileCount, hash[:]
}
