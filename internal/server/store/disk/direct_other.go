//go:build !linux

package disk

const openDirect = 0

func (osFile) startDirectWrite([][]byte, int64) (wait func() (cellCount int, err error)) { return nil }

func (osFile) Preallocate(int64) {}
