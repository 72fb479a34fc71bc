package contentstate

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// LossCounter counts the files of snapshots whose copies are lost. It ignores those that they carry over from the base.
type LossCounter struct {
	*TreeReader
	references    *ReferenceReader
	countsByRange map[stageRange]uint64
}

// NewLossCounter returns a counter that the caller must close. reader is a point-in-time view.
func NewLossCounter(reader kv.Reader, collectionID uint64) (*LossCounter, error) {
	tree, err := NewTreeReader(reader, collectionID)
	return &LossCounter{tree, NewReferenceReader(reader, collectionID), map[stageRange]uint64{}}, err
}

// Close returns the error, if any, that ended an iteration.
func (c *LossCounter) Close() error { return errors.Join(c.references.Close(), c.TreeReader.Close()) }

// CountPath counts the lost copies of path.
func (c *LossCounter) CountPath(path []byte) error {
	copies, err := c.ListCopies(path, nil)
	for i := 0; i < len(copies) && err == nil; i++ {
		var isLost bool
		if isLost, err = c.losses.IsCopyLost(copies[i]); err != nil || !isLost || copies[i].File.Type.IsDirectory() {
			continue
		}
		var ranges []stageRange
		ranges, err = c.references.listRanges(copies[i].File)
		for _, stages := range ranges {
			c.countsByRange[stages]++
		}
	}
	return err
}

// AddCounts adds the results of CountPath to countsByID, for those of snapshots that have any.
func (c *LossCounter) AddCounts(snapshots []*pb.Snapshot, countsByID map[uint64]uint64) {
	for stages, count := range c.countsByRange {
		for _, snapshot := range snapshots {
			if stages.start <= snapshot.StageId && snapshot.StageId < stages.end {
				countsByID[snapshot.Id] += count
			}
		}
	}
}
