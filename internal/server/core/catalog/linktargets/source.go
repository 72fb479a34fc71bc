// Package linktargets reads the targets of symbolic links, has agents supply the missing ones, and withholds the
// project items to which no named link leads.
package linktargets

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

// maxTargetBatchCount keeps a request to an agent, and a command with its results, within a few MiB.
const maxTargetBatchCount = 256

// LinkSource has the link targets of one collection: those of the index, and those that its agent has supplied. The
// index has none before federation version 4.
type LinkSource struct {
	request    *view.Request
	collection *pb.Collection
	// TargetByHash has the agent's results, with nil for a text that it lacks.
	TargetByHash map[string]*pb.LinkTarget
	// FailureReason explains an error of the agent.
	FailureReason string
	// refreshedHashes are those about which ResolveRefreshedLinks has asked the agent.
	refreshedHashes map[string]bool
}

func NewLinkSource(r *view.Request, collection *pb.Collection) *LinkSource {
	reason := fmt.Sprintf("agent %s@%s did not read the symbolic links of collection %q",
		collection.AgentName, collection.AgentSite, collection.Name)
	return &LinkSource{r, collection, map[string]*pb.LinkTarget{}, reason, map[string]bool{}}
}

func (s *LinkSource) getTarget(link *pb.FileVersion) (*pb.LinkTarget, error) {
	if target := s.TargetByHash[string(link.Hash)]; target != nil {
		return target, nil
	}
	return index.GetLinkTarget(s.request.GetShardReader(s.collection), s.collection.Id, link.Hash)
}

// LinkChain is a link with its resolution. target is nil if it is unknown.
type LinkChain struct {
	symlink.Chain
	Link   *pb.FileVersion
	target *pb.LinkTarget
	// UnknownLink is the link at which the chain has ended with symlink.ErrUnknown.
	UnknownLink *pb.FileVersion
	// externalLinks are the links of the chain for which symlink.MayBecomeInternal holds.
	externalLinks []*pb.FileVersion
}

// ToResolvedLink omits the hash if the text of any link of the chain is unknown.
func (c *LinkChain) ToResolvedLink() *pb.ResolvedLink {
	message := c.ToMessage(string(c.Link.Path), c.target)
	if c.UnknownLink != nil {
		message.Hash = nil
	}
	return message
}

// resolveLink follows link in the tree of findVersion. It does not call the agent.
func (s *LinkSource) resolveLink(link *pb.FileVersion, findVersion versionFinder) (_ *LinkChain, readErr error) {
	chain := &LinkChain{Link: link}
	getTarget := func(file *pb.FileVersion) (target *pb.LinkTarget) {
		if file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			if target, readErr = s.getTarget(file); target == nil {
				chain.UnknownLink = file
			} else if symlink.MayBecomeInternal(string(file.Path), target) {
				chain.externalLinks = append(chain.externalLinks, file)
			}
		}
		return target
	}
	tree := symlink.Tree{Root: string(s.collection.Root), GetNode: func(path string, _ []string) (symlink.Node, error) {
		var file *pb.FileVersion
		if file, readErr = findVersion([]byte(path)); file == nil || readErr != nil {
			return symlink.Node{}, symlink.ErrDangling
		}
		return symlink.Node{Type: file.Type, Target: getTarget(file)}, nil
	}}
	s.request.Progress.AddWork()
	chain.target = getTarget(link)
	chain.Chain = tree.ResolveLink(string(link.Path), chain.target)
	return chain, readErr
}

// ResolveLinks is resolveLink for each of links. With usesAgent, it asks the agent once for each target that the index lacks.
func (s *LinkSource) ResolveLinks(
	ctx context.Context, links []*pb.FileVersion, findVersion versionFinder, usesAgent bool,
) (_ []*LinkChain, err error) {
	chains := make([]*LinkChain, len(links))
	for {
		var unknown []*pb.FileVersion
		for i, link := range links {
			if chains[i] != nil && chains[i].UnknownLink == nil {
				continue
			}
			if chains[i], err = s.resolveLink(link, findVersion); err != nil {
				return nil, err
			}
			link = chains[i].UnknownLink
			if _, isRequested := s.TargetByHash[string(link.GetHash())]; usesAgent && link != nil && !isRequested {
				s.TargetByHash[string(link.Hash)], unknown = nil, append(unknown, link)
			}
		}
		if len(unknown) == 0 {
			return chains, ctx.Err()
		}
		if err := s.loadTargets(ctx, unknown); err != nil {
			return nil, err
		}
	}
}

// loadTargets has the agent read links, and stores the results if the shard has federation version 4.
func (s *LinkSource) loadTargets(ctx context.Context, links []*pb.FileVersion) error {
	for batch := range slices.Chunk(links, maxTargetBatchCount) {
		targets, err := s.readTargets(ctx, batch)
		if err == nil {
			err = s.storeTargets(ctx, targets)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *LinkSource) storeTargets(ctx context.Context, targets []*pb.LinkTarget) error {
	err := index.ValidateLinkTargets(targets)
	if err == nil && len(targets) > 0 && s.request.StoresLinkTargets(s.collection) {
		err = changeLinkTargets(ctx, s.request.Core, s.collection, &pb.IndexLinkTargets{Targets: targets})
	}
	if err != nil {
		return err
	}
	for _, target := range targets {
		s.TargetByHash[string(target.Hash)] = target
	}
	return nil
}

func (s *LinkSource) readTargets(ctx context.Context, links []*pb.FileVersion) (targets []*pb.LinkTarget, _ error) {
	message := &pb.ScanRequest{CollectionId: s.collection.Id, Collection: s.collection.Name, Root: s.collection.Root, Links: links}
	results, err := CallScanning(ctx, s.request, s.collection, pb.ScanningClient.ReadLinkTargets, message, s.FailureReason)
	if errors.Is(err, errOldAgent) {
		return s.inferTargets(ctx, links)
	}
	for _, result := range results {
		targets = append(targets, result.LinkTarget)
	}
	return targets, err
}

func changeLinkTargets(ctx context.Context, core *view.Core, collection *pb.Collection, change *pb.IndexLinkTargets) error {
	change.CollectionId = collection.Id
	return core.ProposeIndex(ctx, collection.Shard, &pb.IndexCommand{Command: &pb.IndexCommand_ChangeLinkTargets{ChangeLinkTargets: change}})
}

// SetLinkTargets implements pb.ListRequest.include_link_targets. An alias of the root is as private as the root.
func SetLinkTargets(core *view.Core, resolved *view.Resolution, entries []*pb.Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		if file := entries[i].File; file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && !entries[i].IsWithdrawn {
			collection := resolved.SelectCollections(entries[i].Path)[0]
			entries[i].LinkTarget, err = index.GetLinkTarget(core.GetShardReader(collection), collection.Id, file.Hash)
			if target := entries[i].LinkTarget; target != nil && collection.Owner != resolved.User {
				target.RootAlias = nil
			}
		}
	}
	return err
}
