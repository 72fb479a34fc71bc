package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"unicode/utf8"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Project is a set of pinned file versions with the grants to read them.
type Project struct {
	Name, Owner string
	// Version grows with every change.
	Version uint64
	Frozen  bool
	// Grants and Collections are set only by GetProject.
	Grants      []Grant
	Collections []string
	// Withheld has the first of the WithheldCount items that nobody can read until their owner adds them by name,
	// because they may have been shared only as the targets of symbolic links. Only GetProject sets them.
	Withheld      []string
	WithheldCount uint64
}

func toProject(project *pb.Project) Project {
	converted := Project{Name: project.GetName(), Owner: project.GetOwner(), Version: project.GetVersion(), Frozen: project.GetFrozen()}
	converted.Grants = toGrants(project.GetGrants())
	return converted
}

// GetProject returns a project with its grants.
func (c *Client) GetProject(ctx context.Context, name string) (Project, error) {
	if err := names.ValidateName(name); err != nil {
		return Project{}, err
	}
	info, err := lookUp(ctx, c, func(ctx context.Context, consistency *pb.Consistency) (*pb.NameInfo, error) {
		return c.catalog.GetName(ctx, &pb.GetNameRequest{Name: name, Consistency: consistency, ListsWithheld: true})
	})
	if err != nil {
		return Project{}, err
	}
	if info.GetProject() == nil {
		return Project{}, errcode.New(errcode.NotFound, "%q is a collection, not a project", name)
	}
	project := toProject(info.GetProject())
	project.WithheldCount = info.GetWithheldCount()
	for _, path := range info.GetWithheldPaths() {
		project.Withheld = append(project.Withheld, string(path))
	}
	for _, collection := range info.GetCollections() {
		project.Collections = append(project.Collections, collection.GetName())
	}
	return project, nil
}

type projectCall func(context.Context, *pb.ProjectRequest, ...grpc.CallOption) (*pb.ProjectResponse, error)

func newRequestID() []byte {
	requestID := make([]byte, 16)
	_, _ = rand.Read(requestID) // It never fails.
	return requestID
}

// changeProject makes one mutation, which takes effect at most once however often it is retried.
func (c *Client) changeProject(ctx context.Context, call projectCall, request *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	return c.callProject(ctx, call, request)
}

// callProject is changeProject for a call that has its own timeout.
func (c *Client) callProject(ctx context.Context, call projectCall, request *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	_, _, err := names.ParseTaggedName(request.GetProject())
	if names.IsGroup(request.GetProject()) {
		err = names.ValidateOwnedName(request.GetProject())
	}
	if err != nil {
		return nil, err
	}
	if err := c.checkEarlierCores(ctx, request); err != nil {
		return nil, err
	}
	request.RequestId = newRequestID()
	reply, err := call(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, c.positions.recordPositions(reply.GetPositions())
}

// readCurrentProject is a linearizable read. It returns nil for a collection.
func (c *Client) readCurrentProject(ctx context.Context, name string) (*pb.Project, error) {
	if err := names.ValidateName(name); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	info, err := c.catalog.GetName(ctx,
		&pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}})
	return info.GetProject(), err
}

// guardCall makes call carry readVersion or, if that is 0, the version that project has now. An addition then fails
// if a revocation of its users or paths commits in between, so that a delayed request cannot restore access.
// The read precedes the first request, since a later one could see a revocation of that request.
func (c *Client) guardCall(ctx context.Context, project string, readVersion uint64, call projectCall) projectCall {
	readProject := once.NewValues(func() (*pb.Project, error) { return c.readCurrentProject(ctx, project) })
	return func(ctx context.Context, request *pb.ProjectRequest, options ...grpc.CallOption) (*pb.ProjectResponse, error) {
		current, err := readProject()
		if err != nil {
			return nil, err
		}
		request.ReadVersion = cmp.Or(readVersion, current.GetVersion())
		return call(ctx, request, options...)
	}
}

// CreateProject creates an empty project that the user owns.
func (c *Client) CreateProject(ctx context.Context, name string) (Project, error) {
	reply, err := c.changeProject(ctx, c.catalog.CreateProject, &pb.ProjectRequest{Project: name})
	return toProject(reply.GetProject()), err
}

// validateText rejects what a protobuf string cannot hold.
func validateText(parameter string, values ...string) error {
	for _, value := range values {
		if !utf8.ValidString(value) {
			return errcode.New(errcode.Invalid, "%s %q is not valid UTF-8", parameter, value)
		}
	}
	return nil
}

// DeleteProject ends every grant, guest and tag of a project, and frees its name unless it ever had a tag or was frozen.
// It refuses a frozen project.
func (c *Client) DeleteProject(ctx context.Context, name string) error {
	return c.changeName(ctx, pb.NewProjectDeletionClient(c.profile.Core).DeleteProject, &pb.ChangeNameRequest{Name: name})
}

// DeleteFrozenProject is DeleteProject, but also accepts a frozen project, whose copies can then be released.
func (c *Client) DeleteFrozenProject(ctx context.Context, name string) error {
	return c.changeName(ctx, pb.NewProjectDeletionClient(c.profile.Core).DeleteProject, &pb.ChangeNameRequest{Name: name, AllowsFrozen: true})
}
