// Package descriptors divides the file descriptors of the process among the parts of a fetch.
package descriptors

const (
	// reservedCount covers the runtime, and the connections to cores and key holders.
	reservedCount = 48
	// ampleLimit is the least limit at which the other parts leave half of it to files that wait for a sync.
	ampleLimit = 4096
)

var limit = getLimit()

func getShare(divisor int) int { return max((limit-reservedCount)/divisor, 1) }

// The bounds that the limit imposes. Each part may have a lower one of its own.
var (
	MaxUnsyncedCount = getUnsyncedCount()
	// MaxDirectoryCount applies to the idle directories, and to those in which files are being named. Each takes two
	// descriptors.
	MaxDirectoryCount = getShare(32)
	// MaxPartialCount bounds the partial files that stay open between two blocks.
	MaxPartialCount = getShare(16)
	// MaxJobCount bounds the jobs, each of which has a lock file and inspects several existing files.
	MaxJobCount = getShare(64)
	// The sockets of requests to origins, for blocks in fragments, and for the pages of blobs.
	MaxOriginSocketCount, MaxBlockSocketCount, MaxPageSocketCount = getShare(16), getShare(4), getShare(16)
)

func getUnsyncedCount() int {
	if limit >= ampleLimit {
		return limit / 2
	}
	return getShare(4)
}
