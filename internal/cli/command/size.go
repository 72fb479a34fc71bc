package command

import (
	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/quantity"
)

// ByteSize is a flag value such as 4096, 6MB or 20GiB.
type ByteSize uint64

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	size, err := quantity.ParseSize(text)
	*s = ByteSize(size)
	return err
}

func (s *ByteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }
