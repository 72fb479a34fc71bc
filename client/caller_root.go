package client

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/directoryid"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// getCallerRoot returns the identity of the collection's root on this machine, if the profile has enrolled its
// agent and so expects it to see that directory. Otherwise it returns nil.
func (c *Client) getCallerRoot(collection *pb.Collection) (*pb.DirectoryIdentity, error) {
	if collection.AgentSite != c.profile.Principal.Site || collection.AgentName != c.profile.AgentName || len(collection.Root) == 0 {
		return nil, nil
	}
	if agentKey, err := c.profile.GetAgentKey(); len(agentKey) == 0 {
		return nil, err
	}
	return directoryid.GetIdentity(string(collection.Root)), nil
}

// listCallerRoots returns pb.MirroringOptions.caller_roots for the collections of paths, or of the whole project if
// paths is empty.
func (i *itemChange) listCallerRoots(
	ctx context.Context, paths []*pb.ProjectPath,
) (map[uint64]*pb.DirectoryIdentity, error) {
	if !i.mayScan || i.options.SkipScan {
		return nil, nil
	}
	isSelected := map[string]bool{}
	if len(paths) == 0 {
		isSelected[i.project] = true
	}
	for _, path := range paths {
		isSelected[path.Collection] = true
	}
	roots := map[uint64]*pb.DirectoryIdentity{}
	for name := range isSelected {
		info, err := i.client.getName(ctx, name)
		if errcode.Get(err) == errcode.Unavailable { // The change itself explains any other error.
			return nil, err
		}
		for _, collection := range info.GetCollections() {
			if root, err := i.client.getCallerRoot(collection); err != nil {
				return nil, err
			} else if root != nil {
				roots[collection.Id] = root
			}
		}
	}
	return roots, nil
}
