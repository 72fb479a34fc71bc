package sim

import (
	"errors"
	"os"
)

// FlipBit inverts the lowest bit of one byte of the file at path, in place. position is a fraction
// of the file's size, from 0 up to 1. An empty file stays unchanged.
func FlipBit(path string, position float64) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	content, offset := []byte{0}, int64(position*float64(info.Size()-1))
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
	return err
}
