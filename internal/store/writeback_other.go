//go:build !linux

package store

func (osFile) StartWriteback(_, _ int64) {}

func (osFile) Preallocate(int64) {}
