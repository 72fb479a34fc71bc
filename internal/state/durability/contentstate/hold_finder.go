package contentstate

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// HoldFinder finds the projects that hold versions. For ascending versions it reads one key for each project with a hold
// in the collection, and one for each hold that it passes. It may not observe later changes of the holds.
type HoldFinder struct {
	reader       kv.Reader
	collectionID uint64
	// projects ascend by ID.
	projects []holdingProject
	// commonGap is within the gap of every project.
	commonGap holdGap
	version   []byte
	// readWork is the sum of GetKeyWork for the seeks so far.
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
	f.collectionID, f.projects, f.commonGap = collectionID, make([]holdingProject, len(projectIDs)), holdGap{}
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
	if f.version = keyspace.AppendVersion(f.version[:0], file.CollectionId, file.Path, file.Hash); f.commonGap.hasVersion(f.version) {
		return nil
	}
	collectionEnd := keyspace.AppendNumbers(nil, file.CollectionId+1)
	common := holdGap{bytes.Clone(f.version), collectionEnd}
	for i := range f.projects {
		project := &f.projects[i]
		if !project.gap.hasVersion(f.version) && !bytes.Equal(project.gap.end, f.version) {
			end, err := f.seekHold(project.id, collectionEnd)
			if err != nil {
				return err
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
				return err
			}
			project.name = set.GetProjectName()
		}
		if !visit(project.name) {
			return nil
		}
	}
	f.commonGap = common
	return nil
}

// seekHold returns the least version from f.version on that the project holds, or else end.
func (f *HoldFinder) seekHold(projectID uint64, end []byte) ([]byte, error) {
	encodeKey := func(version []byte) []byte {
		return append(keyspace.EncodeKey(keyspace.PrefixHold, projectID), version...)
	}
	f.readWork += GetKeyWork(f.version)
	err := kv.ScanRange(f.reader, encodeKey(f.version), encodeKey(end), func(key, _ []byte) error {
		end = bytes.Clone(key[len(encodeKey(nil)):])
		return kv.ErrStopScan
	})
	return end, err
}
