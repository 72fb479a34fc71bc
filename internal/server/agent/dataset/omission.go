package dataset

import (
	"iter"
	"math"
	"path"
	"strings"
	"time"
)

// Omissions is a set of the reasons for which the index does not describe an entry completely.
type Omissions uint16

// The stat cache stores the values up to OmitsGrowth, which Stat does not show.
const (
	OmitsACL Omissions = 1 << iota
	OmitsExtendedAttributes
	OmitsLinkTarget
	OmitsGrowth
	OmitsSpecialModeBits
	OmitsHardLinks
	OmitsMtime
	// These leave out the whole entry.
	OmitsCredential
	OmitsSnapshotDirectory

	// OmissionCount is the number of reasons.
	OmissionCount = iota
)

// OmissionKind describes one reason to users.
type OmissionKind struct {
	// Name is a key of pb.PublishProgress.omission_counts.
	Name, Message string
	// NamesEveryPath is false where a few examples suffice.
	NamesEveryPath bool
}

// OmissionKinds is indexed by the results of Omissions.ListIndexes.
var OmissionKinds = [OmissionCount]OmissionKind{
	{"acl", "its ACL is not kept; its mode has the permissions of the owning group, not the ACL's mask", false},
	{"extended_attributes", "its extended attributes are not kept", false},
	{"external_link", "the symbolic link leaves the collection; the link is indexed, but not its target", true},
	{"growing_file", "the file is growing, and is indexed up to the length that the scan found", true},
	{"special_mode_bits", "its setuid, setgid and sticky bits are not kept", false},
	{"hard_link", "it has several hard links, each of which is indexed as a separate file", false},
	{"mtime_out_of_range", "its mtime is outside the years 1678 to 2262, and is indexed as the nearest limit", false},
	{"credential", "skipped because it holds a fedstore credential, key or metadata backup", true},
	{"snapshot_directory", "skipped because it holds file system snapshots; one of them can be published", false},
}

// ListIndexes iterates over the bit positions of o.
func (o Omissions) ListIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := 0; o>>i != 0; i++ {
			if o>>i&1 != 0 && !yield(i) {
				return
			}
		}
	}
}

// IsExternalLink reports whether the symbolic link at linkPath, in any copy of its collection, names
// something outside that copy.
func IsExternalLink(linkPath string, target []byte) bool {
	directory, _ := SplitPath(linkPath)
	resolved := path.Join(directory, string(target))
	return path.IsAbs(string(target)) || resolved == ".." || strings.HasPrefix(resolved, "../")
}

// convertTime returns Unix nanoseconds, or the nearest value that an int64 holds and OmitsMtime.
func convertTime(seconds, nanos int64) (int64, Omissions) {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	if seconds > maxSeconds || seconds < -maxSeconds {
		return max(min(seconds, maxSeconds), -maxSeconds) * int64(time.Second), OmitsMtime
	}
	return seconds*int64(time.Second) + nanos, 0
}
