package projects

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/archived"
)

// A request can state what its user has reviewed: a dry run, or the files of a listing and its time.

// addToDigest records that the path of old, or of file, gets file. Either may be nil. The digest is a sum, and 0 without a change.
func (c *itemChange) addToDigest(old, file *pb.FileVersion) {
	if !c.message.Mirroring.GetDryRun() && (c.message.Mirroring == nil || c.message.Mirroring.ExpectedChangeDigest == nil) {
		return
	}
	entry := file
	if entry == nil {
		entry = old
	}
	c.changeDigest += xxhash.Sum64(fmt.Appendf(nil, "%d %t %d %x %s", entry.CollectionId, file == nil, entry.Type, entry.Hash, entry.Path))
}

// checkDigest accepts an empty change, which is what the retry of a committed one finds.
func (c *itemChange) checkDigest() error {
	options := c.message.Mirroring
	if options == nil || options.ExpectedChangeDigest == nil || c.changeDigest == 0 || c.changeDigest == *options.ExpectedChangeDigest {
		return nil
	}
	return errcode.New(errcode.Conflict, "nothing was changed, because the files have changed since the preview: preview them again")
}

// checkReviewTime refuses a new item. It ignores an mtime in the future, which no later review could precede.
func (s *itemSource) checkReviewTime(file *pb.FileVersion) error {
	reviewNanos := s.message.Mirroring.GetReviewTimeNs()
	if reviewNanos == 0 || file.Type.IsDirectory() || file.MtimeNs <= reviewNanos || file.MtimeNs > s.Replica.GetUnixNanos() {
		return nil
	}
	return s.addRefusal(file.Path, errcode.Conflict, "nothing was changed, because this file was written after the files were listed: list them again")
}

// checkReviewedPaths refuses each path whose files differ from those that the user has listed. It follows the staging,
// whose refusals name single files.
func (c *itemChange) checkReviewedPaths() error {
	if len(c.refusals) > 0 || selectsDurableVersions(c.message) {
		return nil
	}
	for _, reviewed := range c.message.Mirroring.GetReviewedPaths() {
		source := c.sources[reviewed.Collection]
		if source == nil {
			return errcode.New(errcode.Invalid, "reviewed_paths names collection %.80q, which paths does not", reviewed.Collection)
		}
		digest, err := source.digestSubtree(reviewed.Path)
		if err == nil && digest != reviewed.Digest {
			err = source.addRefusal(reviewed.Path, errcode.Conflict,
				"nothing was changed, because files at this path have changed since they were listed: list them again")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// digestSubtree returns the pb.Totals.Digest of root in the view from which entries are pinned. Like the owner's listing, it has the
// replaced versions, which are not pinned.
func (s *itemSource) digestSubtree(root []byte) (digest uint64, _ error) {
	for range names.WalkSubtree(s.entries, root, nil) {
		s.Progress.AddWork()
		file, err := s.entries.GetFile()
		if err != nil {
			return 0, err
		}
		if !file.Type.IsDirectory() {
			digest += content.DigestEntry(file.Path, file.Hash)
		}
	}
	replaced, err := archived.NewCursor(s.view, s.archive, s.collection)
	if err != nil {
		return 0, err
	}
	err = replaced.ScanReplaced(root, nil, nil, func(file *pb.FileVersion) {
		s.Progress.AddWork()
		digest += content.DigestEntry(file.Path, file.Hash)
	})
	return digest, errors.Join(err, replaced.Close())
}
