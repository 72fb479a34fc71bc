package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch"
)

// agentRecordTimeout bounds the wait for an agent, which reconnects within seconds of its site's confirmation.
const agentRecordTimeout = 20 * time.Second

// SuspendedName is a collection, project or group that its owner has not confirmed since a restore of the metadata.
type SuspendedName struct {
	Name               string
	IsProject, IsGroup bool
	// Grants include the guests of a project, and are the members of a group.
	Grants []Grant
	// IsListed is that of a project's Description.
	IsListed bool

	// The other fields describe a collection.
	Guests GuestPolicy
	// Agent is NAME@SITE.
	Agent, Root, Region string
	IsUnpublished       bool
	Excludes            []string
	PathRegions         []PathRegion
	Shares              []SharedFiles
	// AgentError is set if the agent has not applied its record of exclusions and regions, so that some may be missing.
	AgentError error
	// AwaitsScan marks a confirmed collection whose grantees wait for its agent's scan. Only Name is then set.
	AwaitsScan bool
}

// PathRegion restricts the copies of a file or subtree to a region.
type PathRegion struct {
	Path, Region string
	// Refusal is set if the restored metadata has a copy outside the region. The agent then saves nothing at Path.
	Refusal error
}

// SharedFiles are the items of a collection in a project, or in its tag.
type SharedFiles struct {
	Project, Tag string
	Paths        []string
	// IsTruncated is set if further items exceed RestoreOptions.MaxFileCount.
	IsTruncated bool
}

// RestoreOptions configure ListSuspendedNames and ConfirmRestore.
type RestoreOptions struct {
	// MaxFileCount bounds each SharedFiles.Paths; 0 is unlimited.
	MaxFileCount uint64
	// WithoutAgent asks no agent for its record.
	WithoutAgent bool
	// KeepSharing confirms projects, and collections with files in a project, as they were restored.
	KeepSharing bool
}

// receiveAll passes each message of a server stream to visit. The timeout applies to each message.
func receiveAll[Request, Message any](
	ctx context.Context, timeout time.Duration,
	open func(context.Context, Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Message], error), request Request,
	visit func(*Message),
) error {
	var clock watchdog.Clock
	ctx, stop := clock.Watch(ctx, timeout)
	defer stop()
	stream, err := open(ctx, request)
	for err == nil {
		var message *Message
		if message, err = stream.Recv(); err == nil {
			visit(message)
			clock.ReportProgress()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errcode.FromRPC(err)
}

// restoreReview is one call of ListSuspendedNames or ConfirmRestore.
type restoreReview struct {
	client  *Client
	core    pb.SuspensionClient
	options RestoreOptions
	history *pb.History
	// collections has, by name, those whose agent has a record.
	collections map[string]*pb.SuspendedCollection
	// agentErrors has, by address, the agents that have not answered, so that each costs one timeout.
	agentErrors map[string]error
	// unscannedNames are the selected collections of the last status whose grantees wait for a scan.
	unscannedNames []string
}

func (c *Client) newRestoreReview(options RestoreOptions) *restoreReview {
	return &restoreReview{
		client: c, core: pb.NewSuspensionClient(c.profile.Core), options: options,
		collections: map[string]*pb.SuspendedCollection{}, agentErrors: map[string]error{},
	}
}

// ListSuspendedNames returns what ConfirmRestore would confirm or wait for with the same arguments.
func (c *Client) ListSuspendedNames(ctx context.Context, selected []string, options RestoreOptions) ([]SuspendedName, error) {
	r := c.newRestoreReview(options)
	list, err := r.describeNames(ctx, selected, false)
	for _, name := range r.unscannedNames {
		list = append(list, SuspendedName{Name: name, AwaitsScan: true})
	}
	return list, err
}

// ConfirmRestore ends the suspension of the selected collections and projects of the user, or of all if selected is
// empty. It returns those that it has confirmed, also with an error. A collection with an AgentError stays suspended.
// Without options.KeepSharing, so does each name whose confirmation could undo a revocation or a removal.
func (c *Client) ConfirmRestore(
	ctx context.Context, selected []string, options RestoreOptions,
) (confirmed []SuspendedName, _ error) {
	r := c.newRestoreReview(options)
	list, err := r.describeNames(ctx, selected, true)
	if err != nil {
		return nil, err
	}
	var failures []error
	var sharingNames []string
	for _, name := range list {
		if name.AgentError != nil {
			failures = append(failures, fmt.Errorf("collection %q stays suspended: %w", name.Name, name.AgentError))
			continue
		}
		if !options.KeepSharing && (name.IsProject || name.IsGroup || len(name.Shares)+len(name.Grants) > 0 || name.Guests == GuestsAllowed) {
			sharingNames = append(sharingNames, name.Name)
			continue
		}
		if err := r.confirmName(ctx, name.Name); err != nil {
			return confirmed, err
		}
		confirmed = append(confirmed, name)
		if r.collections[name.Name].GetHasAgent() {
			_, _ = r.applyAgentRecord(ctx, name.Name, false) // This only starts the scan, which the agent repeats by itself.
		}
	}
	for _, name := range selected {
		// This ends the wait of an earlier confirmation for a scan.
		if options.WithoutAgent && r.history != nil && !slices.ContainsFunc(list, func(listed SuspendedName) bool { return listed.Name == name }) {
			failures = append(failures, r.confirmName(ctx, name))
		}
	}
	failures = append(failures, r.waitForScans(ctx, selected))
	if len(sharingNames) > 0 {
		failures = append(failures, errcode.New(errcode.Denied, "%q stay suspended, because the restore may have undone a "+
			"revocation or a removal; check 'fedstore restore status', repeat any that is missing, and pass --keep-sharing", sharingNames))
	}
	return confirmed, errors.Join(failures...)
}

// readStatus returns the selected suspended names, in order.
func (r *restoreReview) readStatus(ctx context.Context, selected []string) (list []SuspendedName, _ error) {
	isExcluded := func(name string) bool { return len(selected) > 0 && !slices.Contains(selected, name) }
	r.unscannedNames = nil
	err := receiveAll(ctx, r.client.options.Timeout, r.core.GetRestoreStatus, &pb.RestoreStatusRequest{},
		func(part *pb.RestoreStatus) {
			r.history = cmp.Or(r.history, part.History)
			r.unscannedNames = append(r.unscannedNames, slices.DeleteFunc(part.UnscannedCollections, isExcluded)...)
			collection := part.Collection.GetCollection()
			name := SuspendedName{
				Name: cmp.Or(part.Project.GetName(), part.Group.GetName()), IsProject: part.Project != nil, IsGroup: part.Group != nil, IsListed: part.IsListed,
			}
			if collection != nil {
				name = SuspendedName{
					Name: collection.Name, Agent: collection.AgentName + "@" + collection.AgentSite,
					Root: string(collection.Root), Region: collection.Region, IsUnpublished: collection.Unpublished,
					Excludes: names.MergeExclusions(nil, collection.Excludes, nil), Guests: guestPolicies[part.GuestPolicy],
				}
			}
			name.Grants = toGrants(slices.Concat(part.Project.GetGrants(), part.Grants))
			hasRecord := part.Collection.GetHasAgent() || part.Collection.GetHasFormerAgent() && part.Collection.MayBeNarrowed
			if hasRecord && !r.options.WithoutAgent {
				r.collections[name.Name] = part.Collection
			}
			if name.Name != "" && !isExcluded(name.Name) {
				list = append(list, name)
			}
		})
	return list, err
}

func (r *restoreReview) describeNames(ctx context.Context, selected []string, appliesRegions bool) ([]SuspendedName, error) {
	for _, name := range selected {
		if err := r.requireOwner(ctx, name); err != nil {
			return nil, err
		}
	}
	list, err := r.readStatus(ctx, selected)
	if err != nil {
		return nil, err
	}
	records := map[string]SuspendedName{}
	for _, name := range list {
		name.PathRegions, name.AgentError = r.applyAgentRecord(ctx, name.Name, appliesRegions)
		records[name.Name] = name
	}
	// The agents may have changed the options.
	list, err = r.readStatus(ctx, selected)
	list = slices.DeleteFunc(list, func(name SuspendedName) bool { return records[name.Name].Name == "" })
	for i := 0; i < len(list) && err == nil; i++ {
		if name := &list[i]; !name.IsProject && !name.IsGroup {
			name.PathRegions, name.AgentError = records[name.Name].PathRegions, records[name.Name].AgentError
			err = r.addDetails(ctx, name)
		}
	}
	return list, err
}

func (r *restoreReview) requireOwner(ctx context.Context, name string) error {
	list, err := r.client.GetGrants(ctx, name)
	if err == nil && list.Owner != r.client.GetUser() {
		return errcode.New(errcode.Denied, "only the owner of %q, %s, may confirm it", name, list.Owner)
	}
	return err
}

// addDetails adds the region rules and the shared files that the core has for the collection name.
func (r *restoreReview) addDetails(ctx context.Context, name *SuspendedName) error {
	isRecorded := map[PathRegion]bool{}
	for _, rule := range name.PathRegions {
		isRecorded[PathRegion{Path: rule.Path, Region: rule.Region}] = true
	}
	request, lastName := &pb.DescribeCollectionRequest{Collection: name.Name, MaxFileCount: r.options.MaxFileCount}, ""
	return receiveAll(ctx, r.client.options.Timeout, r.core.DescribeCollection, request, func(page *pb.CollectionDetails) {
		for _, rule := range page.Regions {
			if !isRecorded[toPathRegion(rule)] {
				name.PathRegions = append(name.PathRegions, toPathRegion(rule))
			}
		}
		for _, path := range page.Paths {
			if page.SharedThrough != lastName {
				project, tag, _ := names.ParseTaggedName(page.SharedThrough) // The core has validated it.
				name.Shares, lastName = append(name.Shares, SharedFiles{Project: project, Tag: tag}), page.SharedThrough
			}
			share := &name.Shares[len(name.Shares)-1]
			share.Paths, share.IsTruncated = append(share.Paths, string(path)), page.IsTruncated
		}
	})
}

func toPathRegion(rule *pb.PathRegion) PathRegion {
	converted := PathRegion{Path: string(rule.Path), Region: rule.Region}
	if rule.Refusal != nil {
		converted.Refusal = errcode.FromFailure(rule.Refusal)
	}
	return converted
}

// applyAgentRecord returns the region rules that the agent of the collection with name, if any, has recorded.
func (r *restoreReview) applyAgentRecord(ctx context.Context, name string, appliesRegions bool) (rules []PathRegion, _ error) {
	suspended, c := r.collections[name], *r.client
	collection := suspended.GetCollection()
	address := collection.GetAgentName() + "@" + collection.GetAgentSite()
	if collection == nil || r.agentErrors[address] != nil {
		return nil, r.agentErrors[address]
	}
	c.options.Timeout = min(c.options.Timeout, agentRecordTimeout)
	request := &pb.RestoreRecordRequest{Collection: name, AppliesRegions: appliesRegions, FirstIndex: r.history.FirstIndex}
	if suspended.HasFormerAgent {
		request.TransferredRegion = collection.Region
	}
	isEarlierRelease := false
	attempt := func(ctx context.Context, failureCount int, clock *watchdog.Clock) error {
		target, err := fetch.GetAgentTarget(ctx, c.profile.Trust, collection.AgentSite, collection.AgentName, failureCount)
		if err != nil {
			return err
		}
		connection, err := c.profile.Dialer.GetConnection(target, "")
		if err != nil {
			return err
		}
		rules = nil
		err = receiveAll(ctx, c.options.Timeout, pb.NewRestoreRecordsClient(connection).ApplyRestoreRecord, request,
			func(page *pb.RestoreRecord) {
				clock.ReportProgress()
				for _, rule := range page.Regions {
					rules = append(rules, toPathRegion(rule))
				}
			})
		if isEarlierRelease = errcode.IsUnimplemented(err); isEarlierRelease {
			return nil
		}
		return err
	}
	err := c.repeatLongCall(ctx, "agent "+address, attempt, func() uint64 { return 0 },
		func(context.Context, *Client) error { return nil })
	// An agent of federation version 3 applies its record before its next scan or save, but repair does not wait for that.
	if err == nil && isEarlierRelease && suspended.MayBeNarrowed {
		return nil, errcode.New(errcode.Unavailable, "agent %s runs a release that cannot repeat the narrowings which the "+
			"restore has lost: upgrade it, or pass --without-agent if no path was narrowed since the backup", address)
	}
	if errcode.Get(err) == errcode.Unavailable {
		err = fmt.Errorf("%w; agent %s has the record of later exclusions and regions, so start it, or repeat those "+
			"and pass --without-agent", err, address)
		r.agentErrors[address] = err
	}
	return rules, err
}
