package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/index"
)

// maxTargetBatchCount keeps a request to an agent, and a command with its results, within a few MiB.
const maxTargetBatchCount = 256

// linkSource has the link targets of one collection: those of the index, and those that its agent has supplied. The
// index has none before federation version 4.
type linkSource struct {
	request    *request
	collection *pb.Collection
	// targetByHash has the agent's results, with nil for a text that it lacks.
	targetByHash map[string]*pb.LinkTarget
	// failureReason explains an error of the agent.
	failureReason string
}

func (r *request) newLinkSource(collection *pb.Collection) *linkSource {
	reason := fmt.Sprintf("agent %s@%s did not read the symbolic links of collection %q",
		collection.AgentName, collection.AgentSite, collection.Name)
	return &linkSource{r, collection, map[string]*pb.LinkTarget{}, reason}
}

func (s *linkSource) getTarget(link *pb.FileVersion) (*pb.LinkTarget, error) {
	if target := s.targetByHash[string(link.Hash)]; target != nil {
		return target, nil
	}
	return index.GetLinkTarget(s.request.getShardReader(s.collection), s.collection.Id, link.Hash)
}

// linkChain is a link with its resolution. target is nil if it is unknown.
type linkChain struct {
	symlink.Chain
	link   *pb.FileVersion
	target *pb.LinkTarget
	// unknownLink is the link at which the chain has ended with symlink.ErrUnknown.
	unknownLink *pb.FileVersion
}

// toMessage omits the hash if the text of any link of the chain is unknown.
func (c *linkChain) toMessage() *pb.ResolvedLink {
	message := c.ToMessage(string(c.link.Path), c.target)
	if c.unknownLink != nil {
		message.Hash = nil
	}
	return message
}

// resolveLink follows link in the tree of findVersion. It does not call the agent.
func (s *linkSource) resolveLink(link *pb.FileVersion, findVersion versionFinder) (_ *linkChain, readErr error) {
	chain := &linkChain{link: link}
	getTarget := func(file *pb.FileVersion) (target *pb.LinkTarget) {
		if file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			if target, readErr = s.getTarget(file); target == nil {
				chain.unknownLink = file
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
	s.request.progress.addWork()
	chain.target = getTarget(link)
	chain.Chain = tree.ResolveLink(string(link.Path), chain.target)
	return chain, readErr
}

// resolveLinks is resolveLink for each of links. With usesAgent, it asks the agent once for each target that the index lacks.
func (s *linkSource) resolveLinks(
	ctx context.Context, links []*pb.FileVersion, findVersion versionFinder, usesAgent bool,
) (_ []*linkChain, err error) {
	chains := make([]*linkChain, len(links))
	for {
		var unknown []*pb.FileVersion
		for i, link := range links {
			if chains[i] != nil && chains[i].unknownLink == nil {
				continue
			}
			if chains[i], err = s.resolveLink(link, findVersion); err != nil {
				return nil, err
			}
			link = chains[i].unknownLink
			if _, isRequested := s.targetByHash[string(link.GetHash())]; usesAgent && link != nil && !isRequested {
				s.targetByHash[string(link.Hash)], unknown = nil, append(unknown, link)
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
func (s *linkSource) loadTargets(ctx context.Context, links []*pb.FileVersion) error {
	for batch := range slices.Chunk(links, maxTargetBatchCount) {
		targets, err := s.readTargets(ctx, batch)
		if errors.Is(err, errOldAgent) {
			targets, err = s.inferTargets(ctx, batch)
		}
		if err == nil {
			err = index.ValidateLinkTargets(targets)
		}
		if err == nil && len(targets) > 0 && s.request.storesLinkTargets(s.collection) {
			err = s.request.changeLinkTargets(ctx, s.collection, &pb.IndexLinkTargets{Targets: targets})
		}
		if err != nil {
			return err
		}
		for _, target := range targets {
			s.targetByHash[string(target.Hash)] = target
		}
	}
	return nil
}

func (s *linkSource) readTargets(ctx context.Context, links []*pb.FileVersion) (targets []*pb.LinkTarget, _ error) {
	message := &pb.ScanRequest{CollectionId: s.collection.Id, Collection: s.collection.Name, Root: s.collection.Root, Links: links}
	results, err := s.request.callScanning(ctx, s.collection, pb.ScanningClient.ReadLinkTargets, message, s.failureReason)
	for _, result := range results {
		targets = append(targets, result.LinkTarget)
	}
	return targets, err
}

func (s *server) storesLinkTargets(collection *pb.Collection) bool {
	return s.replica.GetVersion(raftgroup.GetIndexID(collection.Shard)) >= version.V4
}

func (s *server) changeLinkTargets(ctx context.Context, collection *pb.Collection, change *pb.IndexLinkTargets) error {
	change.CollectionId = collection.Id
	return s.proposeIndex(ctx, collection.Shard, &pb.IndexCommand{Command: &pb.IndexCommand_ChangeLinkTargets{ChangeLinkTargets: change}})
}

// setLinkTargets implements pb.ListRequest.include_link_targets.
func (s *server) setLinkTargets(resolved *resolution, entries []*pb.Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		if file := entries[i].File; file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && !entries[i].IsWithdrawn {
			collection := resolved.selectCollections(entries[i].Path)[0]
			entries[i].LinkTarget, err = index.GetLinkTarget(s.getShardReader(collection), collection.Id, file.Hash)
		}
	}
	return err
}
