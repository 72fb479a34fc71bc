package content

import "github.com/cespare/xxhash/v2"

// DigestEntry returns the digest of the file or symbolic link at path with the content hash. That of a subtree is the
// sum of its entries' digests. It detects changes, and does not resist an attacker.
func DigestEntry(path, hash []byte) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(hash) // It never fails.
	_, _ = digest.Write(path)
	return digest.Sum64()
}
