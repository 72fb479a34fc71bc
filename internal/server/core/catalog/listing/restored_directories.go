package listing

import "github.com/fedstore/fedstore/internal/base/pb"

// describeArchivedDirectory sets the fields from which a fetch tells the attributes of an unfinished restore from the archived
// ones. entry is the directory at path, which j.entries has just found.
func (j *joinCursor) describeArchivedDirectory(entry *pb.Entry, path []byte) error {
	if !j.query.includeExtents || j.items != nil || j.snapshot != nil || j.entries == nil {
		return nil
	}
	if entry.IsArchiveOnly = j.entries.IsArchiveOnly(); entry.IsArchiveOnly {
		return nil
	}
	directory, err := j.entries.FindArchivedDirectory(path)
	if directory != nil && directory.MtimeNs != entry.File.MtimeNs {
		entry.ArchivedMtimeNs = &directory.MtimeNs
	}
	return err
}
