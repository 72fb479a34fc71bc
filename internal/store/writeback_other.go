//go:build !linux

package store

func (osFile) StartWriteback(_, _ int64) {}
