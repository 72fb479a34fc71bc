package agent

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
// its epoch, or from refreshCollection.

var errTransferred = errors.New("it has been transferred or moved, so its agent no longer indexes it; " +
	"its owner can bind it to an agent with 'fedstore publish --move'")

// isTransferred reports whether collection, which may be nil, has another owner than the agent, or another agent.
func (a *agent) isTransferred(collection *pb.Collection) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return collection != nil && (collection.Owner != a.owner || collection.MoveCount > 0 && !a.isAgentOf(collection))
}

func (a *agent) isAgentOf(collection *pb.Collection) bool {
	return collection.AgentSite == a.runtime.Principal.Site && collection.AgentName == a.runtime.Principal.Name
}

// readCollection returns the owner's collection with name, read linearizably, or nil if the owner cannot see the
// name. It fails with errcode.Conflict if this agent cannot publish under the name.
func (a *agent) readCollection(ctx context.Context, name string) (*pb.Collection, error) {
	request := &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}}
	info, err := protect.CallCore(ctx, a.catalog.GetName, request)
	switch {
	case errcode.IsRefusal(err):
		return nil, nil
	case err != nil:
		return nil, errcode.FromRPC(err)
	case info.Project != nil:
		return nil, errcode.New(errcode.Conflict, "name %q is in use by a project", name)
	}
	collection := info.Collections[0]
	if !a.isAgentOf(collection) {
		return nil, errcode.New(errcode.Conflict, "collection %q belongs to agent %q of site %s; --move binds it to this one",
			name, collection.AgentName, collection.AgentSite)
	}
	return collection, nil
}

// refreshCollection reads the collection again if a registration may have changed it, or a transfer may have
// returned it. It requires u.lock.
func (u *updater) refreshCollection(ctx context.Context) error {
	if !u.isRegistrationUnconfirmed && !u.agent.isTransferred(u.agent.findCollection(u.name)) {
		return nil
	}
	collection, err := u.agent.readCollection(ctx, u.name)
	if collection != nil {
		u.agent.setCollection(collection, 0)
	}
	return err
}

// previewRegistration is registerCollection for a dry run.
func (a *agent) previewRegistration(
	ctx context.Context, request *pb.PublishRequest, root string,
) (*pb.Collection, error) {
	current, err := a.readCollection(ctx, request.Name)
	known, collection := a.findCollection(request.Name), &pb.Collection{Name: request.Name}
	switch {
	case err != nil:
		return nil, err
	case current == nil && known != nil && !known.Unpublished:
		return nil, errcode.New(errcode.Conflict, "collection %q: %w", request.Name, errTransferred)
	case current == nil || current.Unpublished:
		collection.Owner, err = a.getOwner(ctx)
	case string(current.Root) != root:
		return nil, errcode.New(errcode.Conflict,
			"collection %q has root %q, not %q: pass --move, unpublish it first, or choose another name", request.Name, current.Root, root)
	default:
		collection = current
	}
	collection.Root = []byte(root)
	added := listAddedExclusions(request, current)
	kept := cmp.Or(current, a.findLostCollection(request.Name)).GetExcludes()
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
func (u *updater) getAliasFileName() string { return "root-alias-" + u.name }

// readRootAlias returns root itself if the last publish named it without a symbolic link.
func (u *updater) readRootAlias(root string) (string, error) {
	data, err := u.agent.runtime.State.Read(u.getAliasFileName())
	if alias, isForRoot := strings.CutPrefix(string(data), root+"\x00"); isForRoot {
		return alias, nil
	}
	if errcode.Get(err) == errcode.Corrupt {
		return "", fmt.Errorf("%w: run 'fedstore publish' again", err)
	}
	return root, nil // Any other error is that of a failed disk, and the other disks have no such file.
}

func (u *updater) saveRootAlias(root, alias string) error {
	if saved, _ := u.readRootAlias(root); saved == alias {
		return nil
	}
	return u.agent.runtime.State.Write(u.getAliasFileName(), []byte(root+"\x00"+alias))
}

// checkRootAlias fails if the path that the owner published now leads to another directory than root.
func (u *updater) checkRootAlias(root string) error {
	alias, err := u.readRootAlias(root)
	if err != nil || alias == root {
		return err
	}
	defer u.fileCalls.BeginCall(alias).End()
	if resolved, err := filepath.EvalSymlinks(alias); err == nil && resolved != root {
		return errcode.New(errcode.Conflict, "collection %q was published from %q, which now leads to %q instead of %q: "+
			"unpublish and publish it to follow the link, or publish %[4]q to keep that directory",
			u.name, alias, resolved, root)
	}
	return nil
}

// checkCallerRoot fails if root is another directory for the caller than for the agent. callerRoot may be nil.
func (a *agent) checkCallerRoot(root string, callerRoot *pb.DirectoryIdentity) error {
	if callerRoot == nil {
		return nil
	}
	if identity := directoryid.GetIdentity(root); identity == nil || proto.Equal(identity, callerRoot) {
		return nil
	}
	host, _ := os.Hostname()
	return errcode.New(errcode.Conflict, "agent %s runs on host %q, where %q is another directory than on this machine, "+
		"which may be a clone; enrol an agent here with another --name, or run 'fedstore agent use %[1]s' to use that "+
		"host's files", a.runtime.Principal.Name, host, root)
}
