package simtest

import "math/rand/v2"

// GenerateBytes returns size incompressible bytes that seed determines.
func GenerateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed, byte(size), byte(size >> 8), byte(size >> 16)}).Read(data)
	return data
}
