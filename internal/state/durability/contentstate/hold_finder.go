package contentstate

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// holdGroupSize projects share a common gap, so that a lookup compares few gaps even if the collection has thousands of projects.
const holdGroupSize = 64

// maxPassedHoldWork bounds HoldFinder.readWork for one release or deletion, before its last copy.
const maxPassedHoldWork = 2 << 20

// HoldFinder finds the projects that hold versions. For ascending versions it reads one key for each project with a hold
// in the collection, and one for each hold that it passes. It may not observe later changes of the holds.
type HoldFinder struct {
	reader       kv.Reader
	collectionID uint64
	// projects ascend by ID.
	projects []holdingProject
	// commonGaps has, for each holdGroupSize projects, a gap within the gaps of all of them.
	commonGaps []holdGap
	version    []byte
	// readWork is the sum of GetKeyWork for the seeks so far, except each project's first, which a smaller batch would also make.
	readWork int
}

type holdingProject struct {
	id   uint64
	name string
	gap  holdGap
}

// holdGap has no hold. It consists of the encoded versions from start up to but without end.
type holdGap struct{ start, end []byte }

func (g holdGap) hasVersion(version []byte) bool {
	return bytes.Compare(version, g.end) < 0 && bytes.Compare(g.start, version) <= 0
}

// NewHoldFinder reads nothing.
func NewHoldFinder(reader kv.Reader) *HoldFinder { return &HoldFinder{reader: reader} }

// LimitBatchByHolds returns as many of the first of files as one entry may check for holds, and at least one if there is any.
func LimitBatchByHolds(reader kv.Reader, files []*pb.FileVersion) ([]*pb.FileVersion, error) {
	finder := NewHoldFinder(reader)
	for i, file := range files {
		if _, err := finder.FindHold(file); err != nil || finder.readWork >= maxPassedHoldWork {
			return files[:i+1], err
		}
	}
	return files, nil
}

// FindHold returns the first result of ListHolders, or "".
func (f *HoldFinder) FindHold(file *pb.FileVersion) (projectName string, err error) {
	err = f.scanHolders(file, func(name string) bool {
		projectName = name
		return false
	})
	return projectName, err
}

// ListHolders returns the projects that hold file, by ascending ID.
func (f *HoldFinder) ListHolders(file *pb.FileVersion) (projectNames []string, err error) {
	err = f.scanHolders(file, func(name string) bool {
		projectNames = append(projectNames, name)
		return true
	})
	return projectNames, err
}

func (f *HoldFinder) loadProjects(collectionID uint64) error {
	if f.projects != nil && f.collectionID == collectionID {
		return nil
	}
	projectIDs, err := listHoldingProjects(f.reader, collectionID)
	if err != nil {
		return err
	}
	f.collectionID, f.projects = collectionID, make([]holdingProject, len(projectIDs))
	f.commonGaps = make([]holdGap, (len(projectIDs)+holdGroupSize-1)/holdGroupSize)
	for i, id := range projectIDs {
		f.projects[i].id = id
	}
	return nil
}

// scanHolders calls visit until it returns false.
func (f *HoldFinder) scanHolders(file *pb.FileVersion, visit func(projectName string) bool) error {
	if err := f.loadProjects(file.CollectionId); err != nil || len(f.projects) == 0 {
		return err
	}
	f.version = keyspace.AppendVersion(f.version[:0], file.CollectionId, file.Path, file.Hash)
	for groupIndex, gap := range f.commonGaps {
		if gap.hasVersion(f.version) {
			continue
		}
		if isStopped, err := f.scanGroup(groupIndex, visit); isStopped || err != nil {
			return err
		}
	}
	return nil
}

// scanGroup is scanHolders for f.version and the projects of one common gap.
func (f *HoldFinder) scanGroup(groupIndex int, visit func(projectName string) bool) (isStopped bool, _ error) {
	collectionEnd := keyspace.AppendNumbers(nil, f.collectionID+1)
	common := holdGap{bytes.Clone(f.version), collectionEnd}
	for i := groupIndex * holdGroupSize; i < min((groupIndex+1)*holdGroupSize, len(f.projects)); i++ {
		project := &f.projects[i]
		if !project.gap.hasVersion(f.version) && !bytes.Equal(project.gap.end, f.version) {
			if project.gap.end != nil {
				f.readWork += GetKeyWork(f.version)
			}
			end, err := f.seekHold(project.id, collectionEnd)
			if err != nil {
				return false, err
			}
			project.gap = holdGap{common.start, end}
		}
		if bytes.Compare(project.gap.end, common.end) < 0 {
			common.end = project.gap.end
		}
		if !bytes.Equal(project.gap.end, f.version) {
			continue
		}
		if project.name == "" {
			set, err := GetHoldSet(f.reader, project.id)
			if err != nil {
				return false, err
			}
			project.name = set.GetProjectName()
		}
		if !visit(project.name) {
			return true, nil
		}
	}
	f.commonGaps[groupIndex] = common
	return false, nil
}

// seekHold returns the least version from f.version on that the project holds, or else end.
func (f *HoldFinder) seekHold(projectID uint64, end []byte) ([]byte, error) {
	encodeKey := func(version []byte) []byte {
		return append(keyspace.EncodeKey(keyspace.PrefixHold, projectID), version...)
	}
	err := kv.ScanRange(f.reader, encodeKey(f.version), encodeKey(end), func(key, _ []byte) error {
		end = bytes.Clone(key[len(encodeKey(nil)):])
		return kv.ErrStopScan
	})
	return end, err
}
