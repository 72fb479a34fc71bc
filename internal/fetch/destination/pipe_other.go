//go:build !linux

package destination

import "io"

// NewStreamWriter returns output. Only Linux has a faster way to write to a pipe.
func NewStreamWriter(output io.Writer) (_ io.Writer, release func()) { return output, func() {} }
