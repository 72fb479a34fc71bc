package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A longer list of paths is sent in several requests, each of which takes effect atomically.
const (
	maxRequestPathCount = 8192
	maxRequestPathSize  = 1 << 20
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
}

func toProject(project *pb.Project) Project {
	converted := Project{Name: project.GetName(), Owner: project.GetOwner(), Version: project.GetVersion(), Frozen: project.GetFrozen()}
	for _, grant := range project.GetGrants() {
		converted.Grants = append(converted.Grants, toGrant(grant))
	}
	return converted
}

// GetProject returns a project with its grants.
func (c *Client) GetProject(ctx context.Context, name string) (Project, error) {
	info, err := c.getName(ctx, name)
	if err != nil {
		return Project{}, err
	}
	if info.GetProject() == nil {
		return Project{}, errcode.New(errcode.NotFound, "%q is a collection, not a project", name)
	}
	project := toProject(info.GetProject())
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
	if _, _, err := names.ParseTaggedName(request.GetProject()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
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

// guardCall makes call carry the version that project has now. A grant or addition then fails if a
// revocation of its users or paths commits in between, so that a delayed request cannot restore access.
//
// Version 0 is valid until the first revocation, so it is tried while the version is being read.
// The read ends with ctx.
func (c *Client) guardCall(ctx context.Context, project string, call projectCall) projectCall {
	getVersion := sync.OnceValues(func() (uint64, error) {
		current, err := c.readCurrentProject(ctx, project)
		return current.GetVersion(), err
	})
	var version uint64
	return func(ctx context.Context, request *pb.ProjectRequest, options ...grpc.CallOption) (*pb.ProjectResponse, error) {
		go func() { _, _ = getVersion() }()
		request.ReadVersion = version
		reply, err := call(ctx, request, options...)
		if version > 0 || errcode.Get(err) != errcode.Conflict {
			return reply, err
		}
		if version, err = getVersion(); err != nil {
			return nil, err
		}
		request.RequestId, request.ReadVersion = newRequestID(), version
		return call(ctx, request, options...)
	}
}

// CreateProject creates an empty project that the user owns.
func (c *Client) CreateProject(ctx context.Context, name string) (Project, error) {
	reply, err := c.changeProject(ctx, c.catalog.CreateProject, &pb.ProjectRequest{Project: name})
	return toProject(reply.GetProject()), err
}

// ItemOptions configure AddFiles and RemoveFiles.
type ItemOptions struct {
	// At and SnapshotID make AddFiles pin the versions of a snapshot, which they select as for Fetch.
	At         time.Time
	SnapshotID uint64
	// Tag, if set, makes RemoveFiles withdraw the files from that tag only.
	Tag string
	// ReportFailure, if set, is called for each path that selects no file. The others take effect.
	ReportFailure func(FileFailure)
}

// AddFiles pins the current versions of the files beneath targets, which name the user's own
// collections, and returns their number.
func (c *Client) AddFiles(ctx context.Context, project string, targets []Target, options ItemOptions) (fileCount uint64, err error) {
	paths := make([]*pb.ProjectPath, len(targets))
	for i, target := range targets {
		if err := target.validateFields(); err != nil {
			return 0, err
		}
		paths[i] = &pb.ProjectPath{Collection: target.Name, Path: []byte(target.Path)}
	}
	// A core of version 1 would ignore the snapshot, and pin the current versions.
	if options.SnapshotID == OutsideSnapshots && options.At.IsZero() {
		options.At = time.Unix(0, math.MaxInt64)
	} else if options.SnapshotID != 0 && options.SnapshotID != OutsideSnapshots && len(targets) > 0 {
		if snapshots, err := c.ListSnapshots(ctx, targets[0].Name); err != nil || len(snapshots) == 0 {
			return 0, cmp.Or(err, errcode.New(errcode.NotFound, "collection %q has no snapshot", targets[0].Name))
		}
	}
	return c.changeItems(ctx, c.guardCall(ctx, project, c.catalog.AddItems), project, paths, options)
}

// RemoveFiles revokes the files beneath paths, each COLLECTION or COLLECTION/PATH, and returns their
// number. It also withdraws them from every tag. Only their collection's owner withdraws from a frozen project.
func (c *Client) RemoveFiles(ctx context.Context, project string, paths []string, options ItemOptions) (fileCount uint64, err error) {
	converted := make([]*pb.ProjectPath, len(paths))
	for i, projectPath := range paths {
		collection, path := names.SplitProjectPath([]byte(projectPath))
		if err := (Target{Name: collection, Path: string(path)}).validateFields(); err != nil {
			return 0, errcode.New(errcode.Invalid, "%q is not of the form COLLECTION/PATH: %w", projectPath, err)
		}
		converted[i] = &pb.ProjectPath{Collection: collection, Path: path}
	}
	if err := c.checkTag(ctx, project, options.Tag); err != nil {
		return 0, err
	}
	fileCount, err = c.changeItems(ctx, c.catalog.RemoveItems, names.JoinTaggedName(project, options.Tag), converted, options)
	return fileCount, c.explainFrozenRefusal(ctx, project, err)
}

func (c *Client) changeItems(ctx context.Context, call projectCall, project string, paths []*pb.ProjectPath, options ItemOptions) (fileCount uint64, err error) {
	failures := &failureSummary{report: options.ReportFailure}
	for len(paths) > 0 && err == nil {
		pathCount := 0
		for size := 0; pathCount < min(len(paths), maxRequestPathCount) && size < maxRequestPathSize; pathCount++ {
			size += len(paths[pathCount].GetPath())
		}
		var reply *pb.ProjectResponse
		reply, err = c.changeProject(ctx, call, &pb.ProjectRequest{
			Project: project, Paths: paths[:pathCount], AtNs: toNanos(options.At),
			SnapshotId: toSnapshotID(options.SnapshotID),
		})
		for _, failure := range reply.GetFailures() {
			failures.addFailure(failure.GetPath(), errcode.FromFailure(failure.GetFailure()))
		}
		fileCount, paths = fileCount+reply.GetFileCount(), paths[pathCount:]
	}
	return fileCount, failures.getError(err)
}

// UpdateFiles pins the current version of each of the user's files in project that has changed, and
// returns their number.
func (c *Client) UpdateFiles(ctx context.Context, project string) (fileCount uint64, err error) {
	reply, err := c.changeProject(ctx, c.guardCall(ctx, project, c.catalog.UpdateItems), &pb.ProjectRequest{Project: project})
	return reply.GetFileCount(), err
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
