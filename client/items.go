package client

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A longer list of paths is sent in several requests, each of which takes effect atomically.
const (
	maxRequestPathCount = 8192
	// maxRequestPathSize lets a log entry of 16 MiB hold each path twice, as a scope and as a rule.
	maxRequestPathSize = 6 << 20
)

// LinkPolicy applies to a symbolic link whose target is in its collection but not in the project.
type LinkPolicy string

const (
	// LinksRefuse fails and changes nothing. It is the default.
	LinksRefuse LinkPolicy = "refuse"
	// LinksContent also adds the targets, at their own paths.
	LinksContent LinkPolicy = "content"
	// LinksKeep pins only the link.
	LinksKeep LinkPolicy = "keep"
)

var linkPolicies = map[LinkPolicy]pb.LinkPolicy{
	LinksRefuse:  pb.LinkPolicy_LINK_POLICY_REFUSE,
	LinksContent: pb.LinkPolicy_LINK_POLICY_PIN_CONTENT,
	LinksKeep:    pb.LinkPolicy_LINK_POLICY_PIN_LINK,
}

// ItemOptions configure AddItems, UpdateItems and RemoveFiles.
type ItemOptions struct {
	// At and SnapshotID make AddItems pin the versions of a snapshot, which they select as for Fetch.
	At         time.Time
	SnapshotID uint64
	// Tag, if set, makes RemoveFiles withdraw the files from that tag only.
	Tag string
	// SkipScan pins the index as it is, which may hold part of a recent write. It needs no agent.
	SkipScan bool
	// ConfirmWithheld makes AddItems pin nothing, and share the withheld items of all versions as they were pinned.
	ConfirmWithheld bool
	Links           LinkPolicy
	// ReadVersion, if set, is the Project.Version that the user has seen. An addition or update fails if a removal of its
	// paths followed it.
	ReadVersion uint64
	// ReviewTime, if set, is when the user listed the files. The change fails if it would pin a file that was written since.
	ReviewTime time.Time
	// ReviewedDigests has the Totals.Digest of targets when the user listed them. AddItems fails if one has changed.
	ReviewedDigests map[Target]uint64
	// ExpectedDigest, if set, is the ItemResult.Digest of a dry run. The change fails if it would differ from that.
	ExpectedDigest *uint64
	// ReportFailure, if set, is called for each path that selects no file, or that cannot be changed.
	ReportFailure func(FileFailure)
	// ReportWarning, if set, is called for each removed path that an addition leaves out, and for each
	// symbolic link that leads to no entry of its collection.
	ReportWarning func(FileFailure)
}

// UpdateOptions configure UpdateItems.
type UpdateOptions struct {
	ItemOptions
	// DryRun counts the changes without making them.
	DryRun bool
	// OwnedOnly leaves out the collections of other owners. Otherwise each is a failure, as only its owner updates it.
	OwnedOnly bool
}

// ItemResult counts files and symbolic links.
type ItemResult struct {
	// FileCount is what an addition selected, or the sum of the next three for an update.
	FileCount                              uint64
	AddedCount, ChangedCount, RemovedCount uint64
	// UnresolvedLinkCount counts the links that lead to no entry of their collection.
	UnresolvedLinkCount uint64
	// RetainingTags are the tags that still have a version which was replaced or dropped.
	RetainingTags []string
	// Digest identifies the changes of a dry run. It is nil if the core runs an earlier release.
	Digest *uint64
}

// AddItems makes project equal to the user's own collections beneath targets, after their agents have scanned them.
// Paths that RemoveFiles took out stay out unless a target names them. UpdateItems mirrors the directories.
func (c *Client) AddItems(
	ctx context.Context, project string, targets []Target, options ItemOptions,
) (ItemResult, error) {
	paths := make([]*pb.ProjectPath, len(targets))
	for i, target := range targets {
		if err := target.validateFields(); err != nil {
			return ItemResult{}, err
		}
		paths[i] = &pb.ProjectPath{Collection: target.Name, Path: []byte(target.Path)}
	}
	if options.ConfirmWithheld && (options.SnapshotID != 0 || !options.At.IsZero()) {
		return ItemResult{}, errcode.New(errcode.Invalid, "a confirmation of withheld items pins nothing, so it takes no snapshot")
	}
	// A core of version 1 would ignore the snapshot, and pin the current versions.
	if options.SnapshotID == OutsideSnapshots && options.At.IsZero() {
		options.At = time.Unix(0, math.MaxInt64)
	} else if options.SnapshotID != 0 && options.SnapshotID != OutsideSnapshots && len(targets) > 0 {
		if snapshots, err := c.ListSnapshots(ctx, targets[0].Name); err != nil || len(snapshots) == 0 {
			return ItemResult{}, cmp.Or(err, errcode.New(errcode.NotFound, "collection %q has no snapshot",
				targets[0].Name))
		}
	}
	change := c.newItemChange(project, options)
	change.mayScan = true
	return change.sendPaths(ctx, c.guardCall(ctx, project, options.ReadVersion, change.newCall(c.catalog.StreamAddItems)), paths)
}

// AddFiles is AddItems, and returns the number of files.
func (c *Client) AddFiles(
	ctx context.Context, project string, targets []Target, options ItemOptions,
) (fileCount uint64, err error) {
	result, err := c.AddItems(ctx, project, targets, options)
	return result.FileCount, err
}

// RemoveFiles revokes the files beneath paths, each COLLECTION or COLLECTION/PATH, and returns their
// number. It also withdraws them from every tag. Only their collection's owner withdraws from a frozen project.
func (c *Client) RemoveFiles(
	ctx context.Context, project string, paths []string, options ItemOptions,
) (fileCount uint64, err error) {
	converted := make([]*pb.ProjectPath, len(paths))
	for i, projectPath := range paths {
		collection, path := names.SplitProjectPath([]byte(projectPath))
		if err := (Target{Name: collection, Path: string(path)}).validateFields(); err != nil {
			return 0, errcode.New(errcode.Invalid, "%q is not of the form COLLECTION/PATH: %w", projectPath, err)
		}
		converted[i] = &pb.ProjectPath{Collection: collection, Path: path}
	}
	if err := checkTag(project, options.Tag); err != nil {
		return 0, err
	}
	change := c.newItemChange(names.JoinTaggedName(project, options.Tag), options)
	result, err := change.sendPaths(ctx, change.newCall(c.catalog.StreamRemoveItems), converted)
	return result.FileCount, err
}

// UpdateItems makes each directory that the user added to project equal to its collection's, and pins the current
// version of each file that was added by name. All of it takes effect at once, after the agents have scanned.
func (c *Client) UpdateItems(ctx context.Context, project string, options UpdateOptions) (ItemResult, error) {
	change := c.newItemChange(project, options.ItemOptions)
	change.isDryRun, change.mayScan, change.requiresAllCollections = options.DryRun, true, !options.OwnedOnly
	call := change.newCall(c.catalog.StreamUpdateItems)
	err := change.sendRequest(ctx, c.guardCall(ctx, project, options.ReadVersion, call), nil)
	return change.result, change.failures.getError(err)
}

// UpdateFiles is UpdateItems with the default options, and returns the number of files that it changed.
func (c *Client) UpdateFiles(ctx context.Context, project string) (fileCount uint64, err error) {
	result, err := c.UpdateItems(ctx, project, UpdateOptions{})
	return result.FileCount, err
}
