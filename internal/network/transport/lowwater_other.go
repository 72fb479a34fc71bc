//go:build !linux

package transport

func (*lowWaterMark) waitForBytes(int) {}
