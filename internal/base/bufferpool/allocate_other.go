//go:build !linux

package bufferpool

func allocateBuffer(capacity int) []byte { return make([]byte, capacity) }
