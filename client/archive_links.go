package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/symlink"
)

// maxLinkTargetBatchBytes bounds the paths of one pb.ArchiveRequest.
const maxLinkTargetBatchBytes = 1 << 19

// maxReportedTargetCount bounds the warnings of reportLinkTargets.
const maxReportedTargetCount = 10

// reportLinkTargets names what the archive holds although the owner has not named it.
func (r *archiveRun) reportLinkTargets(context.Context) error {
	targets := slices.Concat(splitLinkTargets(r.linkTargets)...)
	for i := 0; i < min(len(targets), maxReportedTargetCount) && r.options.ReportWarning != nil; i++ {
		r.options.ReportWarning(FileFailure{Path: cmp.Or(string(targets[i]), "."), Err: fmt.Errorf(
			"held as the target of a link (%d of %d); to keep it listed and shared without its original, archive it too", i+1, len(targets))})
	}
	return nil
}

func getParentPath(child string) string { return path.Dir("/" + child)[1:] }

// splitLinkTargets returns the outermost of targets in byte order, in batches.
func splitLinkTargets(targets symlink.NeededPaths) (batches [][][]byte) {
	byteCount := maxLinkTargetBatchBytes
	for _, target := range slices.Sorted(maps.Keys(targets)) {
		if target != "" && targets.CoversPath(getParentPath(target)) {
			continue
		}
		if byteCount >= maxLinkTargetBatchBytes {
			batches, byteCount = append(batches, nil), 0
		}
		batches[len(batches)-1], byteCount = append(batches[len(batches)-1], []byte(target)), byteCount+len(target)+4
	}
	return batches
}

// getCommonAncestor returns the least subtree that has all of targets.
func getCommonAncestor(targets symlink.NeededPaths) (ancestor string) {
	isFirst := true
	for target := range targets {
		if isFirst {
			ancestor, isFirst = target, false
		}
		for !names.IsWithin([]byte(target), []byte(ancestor)) {
			ancestor = getParentPath(ancestor)
		}
	}
	return ancestor
}
