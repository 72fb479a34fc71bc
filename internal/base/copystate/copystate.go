// Package copystate decides whether a durable copy protects its file. Listings, totals, tags, verify and the console
// all use Classify, so that they agree.
package copystate

import "github.com/fedstore/fedstore/internal/base/pb"

// State describes the copy of one file version. Only Saved permits the deletion of the original.
type State int

// A copy to which several of these apply has the first.
const (
	// Lost is damaged beyond its tolerance.
	Lost State = iota
	// Released has a deletion time, from an unprotect or because only pruned snapshots have it.
	Released
	// Unverified is from a protect that has not finished, so nobody has checked its redundancy.
	Unverified
	// Absent has no copy that anything refers to.
	Absent
	// Unstable may mix several versions of its file.
	Unstable
	// Saved is kept until its owner releases or prunes it.
	Saved
)

// Facts are the properties of a copy that decide its State.
type Facts struct {
	IsReferenced, IsUnverified, IsUnstable, IsLost bool
	// DeleteAfterNanos is 0 while a reference without an end keeps the copy.
	DeleteAfterNanos int64
}

// Classify returns the state of a copy. The zero Facts give Absent.
func Classify(facts Facts) State {
	switch {
	case facts.IsLost:
		return Lost
	case facts.DeleteAfterNanos != 0:
		return Released
	case facts.IsUnverified:
		return Unverified
	case !facts.IsReferenced:
		return Absent
	case facts.IsUnstable:
		return Unstable
	}
	return Saved
}

// ClassifyEntry is Classify for an entry of a listing, or of a fetch with includes_copy_state. entry.Durable alone only
// states that the copy can be read and pinned.
func ClassifyEntry(entry *pb.Entry) State {
	return Classify(Facts{
		IsReferenced: entry.GetDurable(), IsUnverified: entry.GetIsUnverified(), IsUnstable: entry.GetIsUnstable(),
		IsLost: entry.GetIsCopyLost(), DeleteAfterNanos: entry.GetDeleteAfterNs(),
	})
}

// Explain returns why a copy in state s does not protect its file, or "" for Saved.
func (s State) Explain() string {
	return [...]string{
		Lost:       "its copy is lost: it is damaged beyond repair",
		Released:   "its copy has been released, and will be deleted",
		Unverified: "its copy is from a protect that has not finished",
		Absent:     "this version has no durable copy",
		Unstable:   "its copy is unstable: the file kept changing while it was saved, so the copy may mix several versions",
		Saved:      "",
	}[s]
}
