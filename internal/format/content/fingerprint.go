package content

import "encoding/binary"

// GetVersionFingerprint identifies a version to a reader who already has it. It omits the hash, which would confirm a guess of
// the content.
func GetVersionFingerprint(path []byte, mtimeNanos int64) uint64 {
	hash := Sum(append(binary.LittleEndian.AppendUint64(nil, uint64(mtimeNanos)), path...))
	return binary.LittleEndian.Uint64(hash[:])
}
