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
	OmitsLostAndFound

	// OmissionCount is the number of reasons.
	OmissionCount = iota
)

// OmissionKind describes one reason to users.
type OmissionKind struct {
	// Name is a key of pb.PublishProgress.omission_counts.
	Name, Message string
	// NamesEveryPath is false where a few examples suffice.
	NamesEveryPath bool
	// OmitsContent means that bytes at or beneath the path are left out.
	OmitsContent bool
	// OmitsAttributes means that an ACL or attributes that a user has set are left out.
	OmitsAttributes bool
}

// OmissionKinds is indexed by the results of Omissions.ListIndexes.
var OmissionKinds = [OmissionCount]OmissionKind{
	{Name: "acl", OmitsAttributes: true, Message: "its ACL is not kept; its mode has the permissions of the owning group, not the ACL's mask"},
	{Name: "extended_attributes", OmitsAttributes: true, Message: "its extended attributes are not kept"},
	{Name: "external_link", NamesEveryPath: true,
		Message: "the symbolic link leaves the collection; the link is indexed, but not its target"},
	{Name: "growing_file", NamesEveryPath: true, OmitsContent: true,
		Message: "the file is growing, and is indexed up to the length that the scan found"},
	{Name: "special_mode_bits", Message: "its setuid, setgid and sticky bits are not kept"},
	{Name: "hard_link", Message: "it has several hard links, each of which is indexed as a separate file"},
	{Name: "mtime_out_of_range",
		Message: "its mtime is outside the years 1678 to 2262, and is indexed as the nearest limit"},
	{Name: "credential", NamesEveryPath: true, OmitsContent: true,
		Message: "skipped because it holds a fedstore credential, key or metadata backup"},
	{Name: "snapshot_directory", OmitsContent: true,
		Message: "skipped because it holds file system snapshots; one of them can be published"},
	{Name: "lost_and_found", OmitsContent: true, Message: "skipped because only the file system's administrator may read it"},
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
