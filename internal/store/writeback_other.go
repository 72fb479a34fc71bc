//go:build !linux

package store

func (f osFile) WriteThrough(data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	return err
}
