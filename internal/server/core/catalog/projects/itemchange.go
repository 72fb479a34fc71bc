package projects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/jobstatus"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// maxRefusalCount is the number of refused paths after which a change looks for no more.
	maxRefusalCount = 100
	// maxRuleBytes leaves room for the rest of a stage's log entry.
	maxRuleBytes = consensus.MaxCommandSize - 64<<10
)

var errRefused = errors.New("the change has too many refusals")

// itemChange is one attempt at an addition or update: the differences from one version of a project, staged in the
// shards and published by one access entry.
type itemChange struct {
	*view.Request
	message  *pb.ProjectRequest
	resolved *view.Resolution
	rules    *sharing.ProjectRules
	// visibility is that of resolved, and includes the stage once its links are being checked.
	visibility index.Visibility
	stage      *stager
	mirroring  *pb.StageMirroring

	// sources is by collection name.
	sources map[string]*itemSource
	// selectors are those to publish, in the order of parseSelectors.
	selectors []*selector
	// oldestReplacedVersion is the least project version whose content the change replaces or drops, or 0.
	oldestReplacedVersion uint64
	// changeDigest is that of pb.ProjectResponse.
	changeDigest uint64
	// withheldEntries and renameEvidence are nil until the update of a schedule needs them.
	withheldEntries map[renameKey]withheldEntries
	renameEvidence  *renameEvidence
	// mayWithholdEntries is set once such an update has met an entry that it does not pin.
	mayWithholdEntries bool
	// failures name what the change leaves out, and refusals why it must not be published.
	failures, refusals []*pb.FileFailure
}

// itemSource is one collection of an itemChange.
type itemSource struct {
	*itemChange
	collection *pb.Collection
	// view is the one state of the shard from which entries are pinned. entries reads single ones.
	view *consensus.View
	// archive is the one state of the durability group from which archived versions are pinned.
	archive   *consensus.View
	entries   *archived.Cursor
	pathRules sharing.PathRules
	// schedule is set in the update of a schedule.
	schedule *scheduledUpdate
	// directories holds the items above selectors that the change has already made directories.
	directories map[string]bool

	links *linktargets.LinkSource
	// linkGraph includes linkEvents, which are those of the change.
	linkGraph  *sharing.LinkGraph
	linkEvents []*pb.LinkEvent
	// mirroredRoots is nil until the change records its first link target.
	mirroredRoots []string
}

// resolveForAddition refuses, before anything is staged, a request that the state machine would
// refuse to publish.
func resolveForAddition(
	ctx context.Context, r *view.Request, message *pb.ProjectRequest,
) (resolved *view.Resolution, err error) {
	err = r.CheckAccess(ctx, func() error {
		if resolved, err = r.Resolutions.ResolveName(r.Caller, message.Project); err != nil {
			return err
		}
		if err := resolved.RequireProject(sharing.RoleManager); err != nil {
			return err
		}
		reader := r.Replica.GetReader(raftgroup.Access)
		return cmp.Or(sharing.CheckUnfrozen(resolved.Project),
			sharing.CheckAdditionFence(reader, resolved.Project, resolved.User, message.ReadVersion))
	})
	return resolved, err
}

// runItemChange publishes what stageItems stages, and starts again if a concurrent change of the same paths, or the
// fence of a sweep, was first.
func runItemChange(
	ctx context.Context, r *view.Request, message *pb.ProjectRequest, stageItems func(*itemChange) error,
) (*pb.ProjectResponse, error) {
	// A dry run proposes nothing, unless it must read its stage to check links.
	discardsCommands := message.Mirroring.GetDryRun()
	for attempt := range retry.Default.IterateAttempts(ctx) {
		response, err := func() (_ *pb.ProjectResponse, err error) {
			c, err := beginItemChange(ctx, r, message, attempt)
			if err != nil {
				return nil, err
			}
			defer func() { err = errors.Join(err, c.closeSources()) }()
			c.stage.discardsCommands = discardsCommands
			if err = stageItems(c); err == nil && discardsCommands && (c.needsLinkCheck() || c.hasLinkTargets()) {
				discardsCommands = false
				return nil, nil
			}
			return c.finishChange(ctx, err)
		}()
		if response != nil || err != nil {
			return response, err
		}
		r.ConfirmedGroups = nil
		if err := r.ConfirmGroups(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func beginItemChange(ctx context.Context, r *view.Request, message *pb.ProjectRequest, attempt int) (*itemChange, error) {
	resolved, err := resolveForAddition(ctx, r, message)
	if err != nil {
		return nil, err
	}
	rules, err := sharing.LoadProjectRules(r.Replica.GetReader(raftgroup.Access), resolved.Project)
	if err != nil {
		return nil, err
	}
	if attempt > 0 && len(message.RequestId) > 0 {
		// The log remembers that the earlier attempts were outdated.
		message = proto.CloneOf(message)
		message.RequestId = fmt.Append(message.RequestId, "/", attempt)
	}
	return &itemChange{
		Request: r, message: message, resolved: resolved, rules: rules, visibility: resolved.Visibility,
		stage: newStager(r, resolved.Project), sources: map[string]*itemSource{},
		mirroring: &pb.StageMirroring{BaseItemVersion: resolved.Project.ItemVersion, Counts: &pb.ItemCounts{}},
	}, nil
}

// openSource returns the same source for each call with a collection.
func (c *itemChange) openSource(ctx context.Context, collection *pb.Collection) (*itemSource, error) {
	if source := c.sources[collection.Name]; source != nil {
		return source, nil
	}
	group := raftgroup.GetIndexID(collection.Shard)
	if err := c.WaitForItems(ctx, c.resolved.Project, []raftgroup.ID{group}); err != nil {
		return nil, err
	}
	stateView, archive := c.Replica.OpenView(group), c.Replica.OpenView(raftgroup.Durability)
	entries, err := archived.NewCursor(stateView, archive, collection)
	if err != nil {
		stateView.Close()
		archive.Close()
		return nil, err
	}
	links := linktargets.NewLinkSource(c.Request, collection)
	links.FailureReason = "nothing was changed, because " + links.FailureReason + " (--links keep pins links unchecked)"
	c.sources[collection.Name] = &itemSource{
		itemChange: c, collection: collection, view: stateView, archive: archive, entries: entries, links: links,
		pathRules:   c.rules.GetPathRules(collection.Id),
		directories: map[string]bool{},
		linkGraph:   c.rules.GetLinkGraph(collection.Id),
	}
	return c.sources[collection.Name], nil
}

// closeSources returns the first error of a read that may have been taken for an absence.
func (c *itemChange) closeSources() (err error) {
	for name, source := range c.sources {
		err = errors.Join(err, source.entries.Close())
		if source.schedule != nil {
			err = errors.Join(err, source.schedule.tree.Close())
		}
		source.view.Close()
		source.archive.Close()
		delete(c.sources, name)
	}
	return err
}

func (s *itemSource) openItems(scope []byte) (*index.ItemCursor, error) {
	return index.NewItemCursor(s.GetShardReader(s.collection), s.resolved.Project.Id, s.collection.Id, scope,
		s.visibility)
}

func (s *itemSource) getProjectPath(path []byte) []byte {
	return names.JoinProjectPath(s.collection.Name, path)
}

// addRefusal returns errRefused once there are enough of them.
func (s *itemSource) addRefusal(path []byte, code errcode.Code, format string, arguments ...any) error {
	refusal := &pb.FileFailure{Path: s.getProjectPath(path), Failure: view.NewRefusal(code, format, arguments...)}
	if s.refusals = append(s.refusals, refusal); len(s.refusals) >= maxRefusalCount {
		return errRefused
	}
	return nil
}

// addRule applies a rule at once, and publishes it with the stage. ruleVersion is as in pb.PathRule.
func (s *itemSource) addRule(path []byte, kind pb.PathRuleKind, ruleVersion uint64) {
	s.pathRules.AddRule(path, kind, cmp.Or(ruleVersion, s.resolved.Project.Version+1))
	rule := &pb.PathRule{CollectionId: s.collection.Id, Path: path, Kind: kind, Version: ruleVersion}
	s.mirroring.Rules = append(s.mirroring.Rules, rule)
}

// countChange counts the replacement of old, which may be zero, by file, which may be nil.
func (c *itemChange) countChange(selected *selector, old leaf, file *pb.FileVersion) {
	selected.hasChanges = true
	c.addToDigest(old.file, file)
	wasFile, isFile := old.file != nil && !old.file.Type.IsDirectory(), file != nil && !file.Type.IsDirectory()
	switch counts := c.mirroring.Counts; {
	case wasFile && isFile:
		counts.ChangedCount++
	case wasFile:
		counts.RemovedCount++
	case isFile:
		counts.AddedCount++
	}
	if wasFile && (!isFile || !bytes.Equal(old.file.Hash, file.Hash)) {
		c.oldestReplacedVersion = min(old.itemVersion, cmp.Or(c.oldestReplacedVersion, old.itemVersion))
	}
}

// finishChange checks and publishes what has been staged with the result stageErr. It returns neither a response
// nor an error if the stage is outdated.
func (c *itemChange) finishChange(ctx context.Context, stageErr error) (*pb.ProjectResponse, error) {
	err := stageErr
	if err == nil && len(c.refusals) == 0 {
		err = c.checkLinks(ctx)
	}
	if len(c.refusals) > 0 {
		return &pb.ProjectResponse{Project: c.resolved.Project, Failures: c.refusals}, nil
	}
	if err == nil {
		err = cmp.Or(c.stage.finishCommands(ctx), c.checkDigest())
	}
	if err == nil {
		err = c.encodeLinkEvents()
	}
	if err != nil {
		return nil, err
	}
	if size := proto.Size(c.mirroring); size > maxRuleBytes {
		return nil, errcode.New(errcode.Invalid,
			"the request adds %d directories, link targets or paths of a snapshot, whose names take %d bytes, "+
				"expected at most %d: add fewer at a time", len(c.mirroring.Rules), size, maxRuleBytes)
	}
	staged, counts := c.stage.staged, c.mirroring.Counts
	for _, selected := range c.selectors {
		staged.Paths = append(staged.Paths, selected.getProjectPath())
		staged.FileCount += selected.fileCount
		if id := c.sources[selected.collectionName].collection.Id; !slices.Contains(staged.CollectionIds, id) {
			staged.CollectionIds = append(staged.CollectionIds, id)
		}
	}
	if c.mirroring.IsUpdate {
		staged.FileCount = counts.AddedCount + counts.ChangedCount + counts.RemovedCount
	}
	if err := c.closeSources(); err != nil {
		return nil, err
	}
	response := &pb.ProjectResponse{Project: c.resolved.Project, FileCount: staged.FileCount, ItemCounts: counts}
	if len(c.selectors) > 0 && !c.message.Mirroring.GetDryRun() {
		if response, err = c.publishStage(ctx); response == nil {
			return nil, err
		}
	}
	if response.Failures = c.failures; c.message.Mirroring.GetDryRun() {
		response.ChangeDigest = &c.changeDigest
	}
	response.RetainingTags, err = c.listRetainingTags()
	return response, err
}

// listRetainingTags returns the tags that were created while the project had content that the change takes away.
func (c *itemChange) listRetainingTags() (tagNames []string, _ error) {
	if c.oldestReplacedVersion == 0 {
		return nil, nil
	}
	tags, err := sharing.ListTags(c.Replica.GetReader(raftgroup.Access), c.resolved.Project.Id)
	for _, tag := range tags {
		if tag.ItemVersion >= c.oldestReplacedVersion {
			tagNames = append(tagNames, tag.Name)
		}
	}
	return tagNames, err
}

// publishStage makes the staged items visible. The response is nil if the stage is outdated.
func (c *itemChange) publishStage(ctx context.Context) (*pb.ProjectResponse, error) {
	if c.message.JobId != 0 {
		if err := jobstatus.ConfirmUpdate(ctx, c.Replica, c.Caller, c.message); err != nil {
			return nil, err
		}
	}
	staged := c.stage.staged
	if err := recordAddition(c.Request, c.message.Project, staged); err != nil {
		return nil, err
	}
	staged.Mirroring = c.mirroring
	command := &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: staged}}
	response, err := proposeProjectChange(ctx, c.Core, c.Caller, c.message, command)
	if response.GetProject() == nil {
		return nil, err
	}
	response.ItemCounts = cmp.Or(response.ItemCounts, c.mirroring.Counts)
	return response, nil
}
