//go:build !linux

package store

func (osFile) writeDirectly([][]byte, int64) (cellCount int, err error) { return 0, nil }

func (osFile) Preallocate(int64) {}
