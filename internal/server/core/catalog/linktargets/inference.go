package linktargets

import (
	"bytes"
	"context"
	"path"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/format/content"
)

// OriginChains are chains in the agent's file system, by the path of their link.
type OriginChains map[string]*pb.ResolvedLink

// ResolveAtOrigin adds to chains those of paths that it lacks.
func (s *LinkSource) ResolveAtOrigin(ctx context.Context, chains OriginChains, paths [][]byte, usesIndexedLinks bool) error {
	paths = slices.DeleteFunc(slices.Clone(paths), func(link []byte) bool { return chains[string(link)] != nil })
	for batch := range slices.Chunk(paths, maxTargetBatchCount) {
		message := &pb.ScanRequest{CollectionId: s.collection.Id, Paths: batch, UsesIndexedLinks: usesIndexedLinks}
		results, err := CallScanning(ctx, s.request, s.collection, pb.ScanningClient.ResolveLinks, message, s.FailureReason)
		if err != nil {
			return err
		} else if len(results) != len(batch) {
			return errcode.New(errcode.Other, "the agent resolved %d links, expected %d", len(results), len(batch))
		}
		for i, result := range results {
			chains[string(batch[i])] = result.Link
		}
	}
	return nil
}

// inferTargets is readTargets for an agent of federation version 3, which reports chains but no texts.
func (s *LinkSource) inferTargets(ctx context.Context, links []*pb.FileVersion) (targets []*pb.LinkTarget, _ error) {
	chains := OriginChains{}
	var paths, furtherPaths [][]byte
	for _, link := range links {
		paths = append(paths, link.Path)
	}
	if err := s.ResolveAtOrigin(ctx, chains, paths, true); err != nil {
		return nil, err
	}
	for _, chain := range chains {
		furtherPaths = append(furtherPaths, listFurtherLinks(chain)...)
	}
	if err := s.ResolveAtOrigin(ctx, chains, furtherPaths, true); err != nil {
		return nil, err
	}
	for _, link := range links {
		if chain := chains[string(link.Path)]; bytes.Equal(chain.GetHash(), link.Hash) {
			if target := chains.inferTarget(chain); target != nil {
				targets = append(targets, target)
			}
		}
	}
	return targets, nil
}

func listFurtherLinks(chain *pb.ResolvedLink) [][]byte {
	if count := len(chain.GetTargets()); count > 0 && chain.UnresolvedReason == "" {
		return chain.Targets[:count-1]
	}
	return chain.GetTargets()
}

// getChainEnd returns the path at which chain ends or dangles.
func getChainEnd(chain *pb.ResolvedLink) (end string, isKnown bool) {
	if count := len(chain.GetTargets()); count > 0 && chain.UnresolvedReason == "" {
		return string(chain.Targets[count-1]), true
	}
	return string(chain.GetAbsentTarget()), len(chain.GetAbsentTarget()) > 0
}

// inferTarget returns a text that has the same chain, or nil. It is exact if it has the hash of the link.
func (c OriginChains) inferTarget(chain *pb.ResolvedLink) *pb.LinkTarget {
	target, current := &pb.LinkTarget{Hash: chain.Hash, IsInferred: true}, path.Dir(string(chain.Path))
	end, hasEnd := getChainEnd(chain)
	links := slices.Clone(listFurtherLinks(chain))
	switch {
	case chain.IsExternal && len(links) == 0 && chain.UnresolvedReason == symlink.ErrExternal.Error():
		target.Kind = pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL
		return target
	case !hasEnd && len(links) == 0:
		return nil
	case chain.IsExternal:
		target.Kind, current = pb.LinkTargetKind_LINK_TARGET_KIND_ROOTED, ""
	}
	var steps [][]byte
	appendStep := func(next string) {
		step, _ := filepath.Rel("/"+current, "/"+next) // Both are absolute.
		steps, current = append(steps, []byte(filepath.ToSlash(step))), next
	}
	for _, directory := range chain.TraversedDirectories {
		if !slices.ContainsFunc(links, func(link []byte) bool { return containsPath(c[string(link)].GetTraversedDirectories(), directory) }) {
			appendStep(string(directory))
		}
	}
	isKnown := true
	for len(links) > 0 && isKnown {
		further := c[string(links[0])]
		appendStep(string(links[0]))
		current, isKnown = getChainEnd(further)
		links = slices.DeleteFunc(links[1:], func(link []byte) bool { return containsPath(listFurtherLinks(further), link) })
	}
	if hasEnd && isKnown && (end != current || len(steps) == 0) {
		appendStep(end)
	}
	target.Text = bytes.Join(steps, []byte{'/'})
	hash := content.Sum(target.Text)
	target.IsInferred = !bytes.Equal(hash[:], chain.Hash)
	return target
}

func containsPath(paths [][]byte, expected []byte) bool {
	return slices.ContainsFunc(paths, func(actual []byte) bool { return bytes.Equal(actual, expected) })
}
