package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"iter"
	"time"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// Tag names one version of a project, whose durable copies cannot be released while it exists.
type Tag struct {
	Name string
	Time time.Time
	// FileCount and ManifestHash are those of WriteManifest.
	FileCount    uint64
	ManifestHash string
}

func toTag(tag *pb.Tag) Tag {
	return Tag{
		Name: tag.GetName(), Time: fromNanos(tag.GetTimeNs()),
		FileCount: tag.GetFileCount(), ManifestHash: hex.EncodeToString(tag.GetManifestHash()),
	}
}

// HoldOptions configure FreezeProject and CreateTag.
type HoldOptions struct {
	// AllowUnprotected accepts files without a durable copy, which are lost once their originals change.
	AllowUnprotected bool
	// ReportFailure, if set, is called for each such file otherwise.
	ReportFailure func(FileFailure)
}

// checkTag validates a tag of project, unless it is empty.
func checkTag(project, tag string) error {
	if err := names.ValidateName(project); err != nil || tag == "" {
		return err
	}
	return names.ValidateTag(tag)
}

// checkReadTarget is Target.validateFields for the calls that accept a tag.
func (c *Client) checkReadTarget(ctx context.Context, target Target) error {
	if err := (Target{Name: target.Name, Path: target.Path}).validateFields(); err != nil {
		return err
	}
	return checkTag(target.Name, target.Tag)
}

// getTaggedName returns the name under which requests read t.
func (t Target) getTaggedName() string { return names.JoinTaggedName(t.Name, t.Tag) }

// holdProject tags the current version of project, or freezes it if tag is empty.
func (c *Client) holdProject(ctx context.Context, project, tag string, options HoldOptions) (created Tag, _ error) {
	if commandorder.GetCommand(ctx) == nil {
		ctx = commandorder.BeginCommand(ctx)
	}
	request := &pb.HoldProjectRequest{Project: project, Tag: tag, AllowUnprotected: options.AllowUnprotected}
	failures := &failureSummary{report: deduplicateFailures(options.ReportFailure)}
	open := func(ctx context.Context) (pb.Tags_HoldProjectClient, error) {
		return pb.NewTagsClient(c.profile.Core).HoldProject(ctx, request)
	}
	err := watchdog.ReadStream(ctx, c.options.Timeout, open, func(progress *pb.HoldProjectProgress) error {
		for _, failure := range progress.GetFailures() {
			failures.addFailure(failure.GetPath(), errcode.FromFailure(failure.GetFailure()))
		}
		if progress.GetPosition() == nil {
			return nil
		}
		created = toTag(progress.GetTag())
		return c.positions.recordPositions([]*pb.Position{progress.GetPosition(), progress.GetHoldPosition()})
	})
	return created, err
}

// FreezeProject makes the file list of project immutable, and holds its durable copies. The owner of
// a collection can still withdraw files, which then stay in the list as Entry.Withdrawn.
func (c *Client) FreezeProject(ctx context.Context, project string, options HoldOptions) error {
	if err := names.ValidateName(project); err != nil {
		return err
	}
	_, err := c.holdProject(ctx, project, "", options)
	return err
}

// CreateTag names the current version of project, and holds its durable copies as FreezeProject does.
// It succeeds again only while the project has the same version.
func (c *Client) CreateTag(ctx context.Context, project, tag string, options HoldOptions) (Tag, error) {
	if err := cmp.Or(names.ValidateTag(tag), checkTag(project, tag)); err != nil {
		return Tag{}, err
	}
	return c.holdProject(ctx, project, tag, options)
}

// DeleteTag makes the version of a tag unreadable, and ends the holds that no other tag needs.
func (c *Client) DeleteTag(ctx context.Context, project, tag string) error {
	if err := cmp.Or(names.ValidateTag(tag), checkTag(project, tag)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	request := &pb.TagRequest{Project: project, Tag: tag, RequestId: newRequestID()}
	reply, err := pb.NewTagsClient(c.profile.Core).DeleteTag(ctx, request)
	if err != nil {
		return err
	}
	return c.positions.recordPositions([]*pb.Position{{Group: reply.Group, Index: reply.Index}, reply.HoldPosition})
}

// ListTags returns the tags of project, oldest first.
func (c *Client) ListTags(ctx context.Context, project string) (tags []Tag, _ error) {
	if err := names.ValidateName(project); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	list, err := pb.NewTagsClient(c.profile.Core).ListTags(ctx, &pb.TagRequest{Project: project})
	for _, tag := range list.GetTags() {
		tags = append(tags, toTag(tag))
	}
	return tags, err
}

// DiffProject yields the differences from the manifest of oldTag to that of newTag, in byte order of
// path. An empty tag is the current version. An error is the last value.
func (c *Client) DiffProject(ctx context.Context, project, oldTag, newTag string) iter.Seq2[Difference, error] {
	options := ListOptions{Recursive: true, Linearizable: true}
	return compareListings(
		c.List(ctx, Target{Name: project, Tag: oldTag}, options), c.List(ctx, Target{Name: project, Tag: newTag}, options))
}

// ServingProject is a project through which a file of the user's collection can be read.
type ServingProject struct {
	Name, Owner string
	Frozen      bool
	// Current is set if the project's current version has such a file, and Tags are those that have one.
	Current bool
	Tags    []string
	// FirstPath is the path in the collection of one such file.
	FirstPath string
}

// ServingOptions configure ListServingProjects.
type ServingOptions struct {
	// OnlyUnpublished considers only the paths that the collection's patterns exclude, or all if it is unpublished.
	OnlyUnpublished bool
}

// ListServingProjects returns the projects that have a readable file within target, which names a
// collection of the user, whether or not the user has a role on them.
func (c *Client) ListServingProjects(
	ctx context.Context, target Target, options ServingOptions,
) ([]ServingProject, error) {
	if err := target.validateFields(); err != nil {
		return nil, err
	}
	list, err := c.requestServingProjects(ctx, &pb.ListServingProjectsRequest{
		Collection: target.Name, Path: []byte(target.Path), OnlyUnindexed: options.OnlyUnpublished,
	})
	var projects []ServingProject
	for _, project := range list.GetProjects() {
		projects = append(projects, ServingProject{
			Name: project.GetName(), Owner: project.GetOwner(), Frozen: project.GetIsFrozen(),
			Current: project.GetIsCurrent(), Tags: project.GetTags(), FirstPath: string(project.GetFirstPath()),
		})
	}
	return projects, err
}

func (c *Client) requestServingProjects(
	ctx context.Context, request *pb.ListServingProjectsRequest,
) (list *pb.ServingProjectList, _ error) {
	tags := pb.NewTagsClient(c.profile.Core)
	open := func(ctx context.Context) (pb.Tags_StreamServingProjectsClient, error) {
		return tags.StreamServingProjects(ctx, request)
	}
	err := watchdog.ReadStream(ctx, c.options.Timeout, open, func(progress *pb.ServingProjectProgress) error {
		list = progress.GetList()
		return nil
	})
	return list, err
}
