package projects

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

// inferLegacyRules adds the directories that explain the items of version 1 for which the history has no path.
func (s *itemSource) inferLegacyRules() (err error) {
	if len(s.rules.LegacyRecords) == 0 {
		return nil
	}
	items, err := s.openItems(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	omittedDepth, omittedVersion := s.findOmittedDepth(items)
	inferred := map[string]uint64{}
	// wholeVersion is the latest record of the whole collection that has an unexplained item.
	wholeVersion, oldestCurrentVersion := uint64(0), uint64(math.MaxUint64)
	for path := range names.WalkSubtree(items, nil, nil) {
		s.Progress.AddWork()
		record := s.rules.LegacyRecords[items.GetVersion()]
		if record == nil {
			continue
		}
		item, err := items.GetFile()
		if err != nil {
			return err
		}
		if hash, _ := s.entries.FindHash(path); bytes.Equal(hash, item.Hash) { // Close reports a failed read.
			oldestCurrentVersion = min(oldestCurrentVersion, items.GetVersion())
		}
		if kind, root, found := s.pathRules.GetRule(path); found &&
			(kind != pb.PathRuleKind_PATH_RULE_KIND_REMOVED || len(root) > 0) {
			continue
		}
		if items.GetVersion() > wholeVersion && slices.ContainsFunc(record.Paths, s.isWholeCollection) {
			wholeVersion = items.GetVersion()
		}
		if components := bytes.Split(path, []byte{'/'}); omittedDepth > 0 && len(components) > omittedDepth {
			inferred[string(bytes.Join(components[:omittedDepth], []byte{'/'}))] = omittedVersion
		}
	}
	// An update explains an omitted path's item too, but unlike an addition it leaves unchanged items older.
	if wholeVersion != 0 && (omittedVersion == 0 || wholeVersion <= oldestCurrentVersion) {
		inferred = map[string]uint64{"": wholeVersion}
	}
	for _, path := range slices.Sorted(maps.Keys(inferred)) {
		s.addRule([]byte(path), pb.PathRuleKind_PATH_RULE_KIND_LEGACY, inferred[path])
	}
	return nil
}

func (s *itemSource) isWholeCollection(projectPath []byte) bool {
	return string(projectPath) == s.collection.Name
}

// findOmittedDepth presumes that the paths which a record omits resemble its others, as those of a glob do. It
// returns the least number of components of such a directory, or 0 for none, and the first record with omissions.
func (s *itemSource) findOmittedDepth(items *index.ItemCursor) (depth int, firstVersion uint64) {
	for _, recordVersion := range slices.Sorted(maps.Keys(s.rules.LegacyRecords)) {
		record := s.rules.LegacyRecords[recordVersion]
		if record.OmittedPathCount == 0 {
			continue
		}
		if firstVersion == 0 {
			firstVersion = recordVersion
		}
		for _, projectPath := range record.Paths {
			name, path := names.SplitProjectPath(projectPath)
			isDirectory := name != s.collection.Name
			if !isDirectory {
				first, found := items.Seek(append(bytes.Clone(path), '/'))
				isDirectory = found && names.IsWithin(first, path)
			}
			if pathDepth := 1 + bytes.Count(path, []byte{'/'}); isDirectory && (depth == 0 || pathDepth < depth) {
				depth = pathDepth
			}
		}
	}
	return depth, firstVersion
}

// findDivergedLegacyRoots fails each directory of version 1 that has gained or lost entries, and returns them.
func (s *itemSource) findDivergedLegacyRoots() (linktargets.Subtrees, error) {
	diverged := linktargets.Subtrees{}
	for _, root := range s.pathRules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_LEGACY) {
		path, found, err := s.findGainOrLoss([]byte(root))
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		diverged[root] = true
		if len(s.failures) < maxRefusalCount {
			failure := view.NewRefusal(errcode.Other, "not updated, because it was added before federation version 2 and "+
				"has gained or lost entries, such as %q. To share it as it is now, and mirror it from version 2 on, "+
				"run: fedstore project add %s %s", path, s.resolved.Name, quoteArgument(s.collection.Name+":"+root))
			s.failures = append(s.failures, &pb.FileFailure{Path: s.getProjectPath([]byte(root)), Failure: failure})
		}
	}
	return diverged, nil
}

// quoteArgument quotes text for a POSIX shell, if it needs that.
func quoteArgument(text string) string {
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789:/.,_=+-"
	if strings.Trim(text, plain) == "" {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// findGainOrLoss returns a path under the rule of the directory root that only the project or only the collection has.
func (s *itemSource) findGainOrLoss(root []byte) (_ []byte, found bool, err error) {
	items, err := s.openItems(root)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	if item, err := view.FindItem(items, root); err != nil || item != nil && !item.Type.IsDirectory() {
		return nil, false, err
	}
	for _, cursor := range []view.VersionCursor{s.entries, items} {
		for path := range names.WalkSubtree(cursor, root, nil) {
			s.Progress.AddWork()
			if _, ruleRoot, _ := s.pathRules.GetRule(path); cursor.IsParent() || !bytes.Equal(ruleRoot, root) {
				continue
			}
			file, err := cursor.GetFile()
			if err != nil {
				return nil, false, err
			}
			var other *pb.FileVersion
			if cursor == items {
				other, err = findEntry(s.entries, file.Path)
			} else {
				other, err = view.FindItem(items, file.Path)
			}
			if err != nil || other == nil || other.Type.IsDirectory() != file.Type.IsDirectory() {
				return file.Path, true, err
			}
		}
	}
	return nil, false, nil
}
