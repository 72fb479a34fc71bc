package collections

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/directoryid"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// No core tells an agent of an unpublish, a transfer or a move. The agent learns of them from a refused batch, which ends
// its epoch, or from RefreshCollection.

var ErrTransferred = errors.New("it has been transferred or moved, so its agent no longer indexes it; " +
	"its owner can bind it to an agent with 'fedstore publish --move'")

// IsTransferred reports whether collection, which may be nil, has another owner than the agent, or another agent.
func (r *Registry) IsTransferred(collection *pb.Collection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return collection != nil && (collection.Owner != r.owner || collection.MoveCount > 0 && !r.isAgentOf(collection))
}

func (r *Registry) isAgentOf(collection *pb.Collection) bool {
	return collection.AgentSite == r.Runtime.Principal.Site && collection.AgentName == r.Runtime.Principal.Name
}

// readCollection returns the owner's collection with name, read linearizably, or nil if the owner cannot see the
// name. It fails with errcode.Conflict if this agent cannot publish under the name.
func (r *Registry) readCollection(ctx context.Context, name string) (*pb.Collection, error) {
	request := &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}}
	info, err := protect.CallCore(ctx, r.Catalog.GetName, request)
	switch {
	case errcode.IsRefusal(err):
		return nil, nil
	case err != nil:
		return nil, errcode.FromRPC(err)
	case info.Project != nil:
		return nil, errcode.New(errcode.Conflict, "name %q is in use by a project", name)
	}
	collection := info.Collections[0]
	if !r.isAgentOf(collection) {
		return nil, errcode.New(errcode.Conflict, "collection %q belongs to agent %q of site %s; --move binds it to this one",
			name, collection.AgentName, collection.AgentSite)
	}
	return collection, nil
}

// RefreshCollection reads the collection again if a registration may have changed it, or a transfer may have
// returned it. It requires the collection's update lock.
func (r *Registry) RefreshCollection(ctx context.Context, state *State) error {
	if !state.isRegistrationUnconfirmed && !r.IsTransferred(r.FindCollection(state.Name)) {
		return nil
	}
	collection, err := r.readCollection(ctx, state.Name)
	if collection != nil {
		r.SetCollection(collection, 0)
	}
	return err
}

// PreviewRegistration is RegisterCollection for a dry run.
func (r *Registry) PreviewRegistration(
	ctx context.Context, request *pb.PublishRequest, root string,
) (*pb.Collection, error) {
	current, err := r.readCollection(ctx, request.Name)
	known, collection := r.FindCollection(request.Name), &pb.Collection{Name: request.Name}
	switch {
	case err != nil:
		return nil, err
	case current == nil && known != nil && !known.Unpublished:
		return nil, errcode.New(errcode.Conflict, "collection %q: %w", request.Name, ErrTransferred)
	case current == nil || current.Unpublished:
		collection.Owner, err = r.GetOwner(ctx)
	case string(current.Root) != root:
		return nil, errcode.New(errcode.Conflict,
			"collection %q has root %q, not %q: pass --move, unpublish it first, or choose another name", request.Name, current.Root, root)
	default:
		collection = current
	}
	collection.Root = []byte(root)
	added := listAddedExclusions(request, current)
	kept := cmp.Or(current, r.FindLostCollection(request.Name)).GetExcludes()
	collection.Excludes = names.MergeExclusions(kept, added, request.RemovedExcludes)
	return collection, err
}

// listAddedExclusions omits the patterns that the client read from the collection, and that current, if not nil, lacks.
func listAddedExclusions(request *pb.PublishRequest, current *pb.Collection) []string {
	return slices.DeleteFunc(slices.Clone(request.Excludes), func(pattern string) bool {
		return current != nil && slices.Contains(request.InheritedExcludes, pattern) &&
			!slices.Contains(current.Excludes, pattern)
	})
}

// getAliasFileName names the state file that holds a root, a NUL byte, and the path with symbolic links through which
// the last publish named that root.
func getAliasFileName(name string) string { return "root-alias-" + name }

// readRootAlias returns root itself if the last publish named it without a symbolic link.
func (r *Registry) readRootAlias(name, root string) (string, error) {
	data, err := r.Runtime.State.Read(getAliasFileName(name))
	if alias, isForRoot := strings.CutPrefix(string(data), root+"\x00"); isForRoot {
		return alias, nil
	}
	if errcode.Get(err) == errcode.Corrupt {
		return "", fmt.Errorf("%w: run 'fedstore publish' again", err)
	}
	return root, nil // Any other error is that of a failed disk, and the other disks have no such file.
}

func (r *Registry) saveRootAlias(name, root, alias string) error {
	if saved, _ := r.readRootAlias(name, root); saved == alias {
		return nil
	}
	return r.Runtime.State.Write(getAliasFileName(name), []byte(root+"\x00"+alias))
}

// CheckRootAlias fails if the path that the owner published now leads to another directory than root.
func (r *Registry) CheckRootAlias(name, root string) error {
	alias, err := r.readRootAlias(name, root)
	if err != nil || alias == root {
		return err
	}
	defer r.GetState(name).FileCalls.BeginCall(alias).End()
	if resolved, err := filepath.EvalSymlinks(alias); err == nil && resolved != root {
		return errcode.New(errcode.Conflict, "collection %q was published from %q, which now leads to %q instead of %q: "+
			"unpublish and publish it to follow the link, or publish %[4]q to keep that directory",
			name, alias, resolved, root)
	}
	return nil
}

// CheckRegionOrder fails if a later command has overtaken request. A change of the region precedes the registration,
// which would fail too late. The log checks the order of a registration without a root, and then refuses it.
func (r *Registry) CheckRegionOrder(ctx context.Context, request *pb.PublishRequest) error {
	known := r.FindCollection(request.Name)
	if request.DryRun || known == nil || request.Region == "" || request.Region == known.Region {
		return nil
	}
	_, err := r.Publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{Name: request.Name, ChangesOptions: true})
	if errcode.Get(err) == errcode.Invalid {
		return nil
	}
	return err
}

// RegisterCollection returns the collection with the request's options, and whether its index is
// known to be empty. A dry run changes nothing, and gives a new collection the unused ID 0.
func (r *Registry) RegisterCollection(
	ctx context.Context, request *pb.PublishRequest, root string, reportPosition func(_ *pb.Position, isCreated bool),
) (*pb.Collection, bool, error) {
	if request.DryRun {
		collection, err := r.PreviewRegistration(ctx, request, root)
		return collection, collection.GetId() == 0, err
	}
	state, lost := r.GetState(request.Name), r.FindLostCollection(request.Name)
	known := cmp.Or(lost, r.FindCollection(request.Name))
	var current *pb.Collection
	if len(request.InheritedExcludes) > 0 {
		var err error
		if current, err = r.readCollection(ctx, request.Name); errcode.Get(err) == errcode.Unavailable {
			return nil, false, err // The registration reports a refusal.
		}
	}
	excludes := names.MergeExclusions(known.GetExcludes(), listAddedExclusions(request, current), request.RemovedExcludes)
	region := request.Region
	if region == "" && (lost != nil || state.registrationError.Load() != nil) {
		region = known.GetRegion() // The restored one may be wider.
	}
	response, err := r.Publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{
		Name: request.Name, Root: []byte(root), Excludes: excludes, Region: region,
		ChangesOptions: region != "" && region != known.GetRegion() ||
			len(excludes) > 0 && !slices.Equal(excludes, known.GetExcludes()),
	})
	state.isRegistrationUnconfirmed = err != nil
	if err != nil {
		return nil, false, err
	}
	state.registrationError.Store(nil)
	r.recordRegistrations(response.Position.GetIndex(), response.Collection)
	r.SetCollection(response.Collection, r.Runtime.Config.GetRescanInterval())
	reportPosition(response.Position, response.Created)
	if lost != nil && request.Region != "" {
		if err := r.deleteLostNarrowing(lost, request.Region); err != nil {
			return nil, false, err
		}
	}
	return response.Collection, response.Created, r.saveRootAlias(request.Name, root, string(request.Root))
}

// CheckCallerRoot fails if root is another directory for the caller than for the agent. callerRoot may be nil.
func (r *Registry) CheckCallerRoot(root string, callerRoot *pb.DirectoryIdentity) error {
	if callerRoot == nil {
		return nil
	}
	if identity := directoryid.GetIdentity(root); identity == nil || proto.Equal(identity, callerRoot) {
		return nil
	}
	host, _ := os.Hostname()
	return errcode.New(errcode.Conflict, "agent %s runs on host %q, where %q is another directory than on this machine, "+
		"which may be a clone; enrol an agent here with another --name, or run 'fedstore agent use %[1]s' to use that "+
		"host's files", r.Runtime.Principal.Name, host, root)
}
