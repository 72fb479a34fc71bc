package auditquery

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

type projectTag struct {
	projectID uint64
	name      string
}

// mayTagServePath reports whether the tag that record has read may then have served a file within f.path. Later additions
// and removals leave a tag unchanged, and only a withdrawal takes a file from it.
func (f *auditFilter) mayTagServePath(record *pb.AuditRecord) (bool, error) {
	versions := f.tagVersions[projectTag{record.NameId, record.Tag}]
	count, _ := slices.BinarySearch(versions, record.ProjectVersion+1)
	if count == 0 {
		return f.mayHoldPath(record.Name, 0), nil
	}
	// The ID of a tag is the version that created it, which changed no item.
	tagVersion, collections := versions[count-1], f.resolved.SelectCollections(f.path)
	if mayHold, err := f.mayServePath(record, tagVersion); !mayHold || len(collections) != 1 {
		return mayHold, err
	}
	tagView := sharing.View{ProjectID: record.NameId, ItemVersion: tagVersion, TagID: tagVersion, HoldVersion: record.ProjectVersion}
	isWithdrawn, isKnown := f.isWithdrawn[tagView]
	if !isKnown {
		var err error
		isWithdrawn, err = tagView.HasWithdrawal(f.Replica.GetReader(raftgroup.Access), collections[0].Id, f.resolved.ToCollectionPath(f.path))
		if err != nil {
			return false, err
		}
		f.isWithdrawn[tagView] = isWithdrawn
	}
	return !isWithdrawn, nil
}
