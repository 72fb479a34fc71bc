package commandorder

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// Call is what a core knows of a call besides its request.
type Call struct {
	CallerSite, CallerName string
	// CommandID is equal in all attempts of a command, until it starts again.
	CommandID []byte
	// JobCollectionID is set if the call belongs to an attempt of a job of that collection.
	JobCollectionID uint64
	// AgentCollection is the collection that an agent's call changes, or nil.
	AgentCollection *pb.Collection
	// CollectionID is that of the collection which the request names in its field "collection".
	CollectionID uint64
	// IsPrepared is that of pb.CommandHeader.
	IsPrepared bool
	// HasProposed states that this attempt of the call has had a proposal accepted.
	HasProposed bool
	// LinkedCollections is the result of Command.ListLinkedCollections.
	LinkedCollections []string
	// UpdatedPaths is the result of Command.GetUpdatedPaths.
	UpdatedPaths [][]byte
}

func getSiteKeys(_ Call, request interface{ GetSite() string }) Keys {
	return makeExclusiveKeys("site", request.GetSite())
}

func getApprovalKeys(call Call, request *pb.ApproveSiteRequest) Keys {
	return makeExclusiveKeys("approval", call.CallerSite, request.RequestId)
}

func getNameApprovalKeys(call Call, request *pb.ApproveNamesRequest) Keys {
	return makeExclusiveKeys("name approval", call.CallerSite, request.Owners)
}

type namedRequest interface{ GetName() string }

func getUserKeys(call Call, request namedRequest) Keys {
	return makeExclusiveKeys("user", call.CallerSite, request.GetName())
}

func getUserRestrictionKeys(call Call, request namedRequest) Keys {
	keys := getUserKeys(call, request)
	keys.MarkedInDurability = keys.Marked
	return keys
}

// listAuthorityKeys returns the keys that durability has marked once the caller may no longer change collection.
func listAuthorityKeys(call Call, collection string) []uint64 {
	return slices.Concat(hashObject("owner", collection), hashObject("user", call.CallerSite, call.CallerName))
}

// listAgentAuthorityKeys is listAuthorityKeys for the owner on whose behalf an agent calls.
func listAgentAuthorityKeys(call Call) []uint64 {
	name, site, _ := principal.ParseAddress(call.AgentCollection.GetOwner())
	return listAuthorityKeys(Call{CallerSite: site, CallerName: name}, call.AgentCollection.GetName())
}

// addRetentionFence is addTransferFence for a call that sets a retention, which a new owner cannot undo.
func addRetentionFence(keys Keys, call Call, retainUntilNanos int64) Keys {
	if retainUntilNanos == 0 {
		return keys
	}
	return addTransferFence(keys, call.AgentCollection.GetName())
}

// addTransferFence orders the call with keys against the transfers of collection.
func addTransferFence(keys Keys, collection string) Keys {
	keys.MarkedInAccess, keys.CheckedInAccess = hashObject("owner's release", collection), hashObject("owner", collection)
	return keys
}

func getNodeKeys(call Call, request namedRequest) Keys {
	return makeExclusiveKeys("node", call.CallerSite, request.GetName())
}

func getRevocationKeys(call Call, request *pb.RevokeCredentialsRequest) Keys {
	if request.NodeRole != "" {
		return getNodeKeys(call, request)
	}
	return getUserRestrictionKeys(call, request)
}

// getSignInKeys marks nothing, so that users cannot delay the commands that end their access.
func getSignInKeys(call Call, request *pb.SignInUserRequest) Keys {
	return Keys{Checked: getUserKeys(call, request).Checked}
}

func getDiskKeys(_ Call, request *pb.ChangeDiskCommand) Keys {
	return makeExclusiveKeys("disk", request.Site, request.DiskId)
}

func getPublishKeys(_ Call, request *pb.RegisterCollectionRequest) Keys {
	keys := makeExclusiveKeys("publish", request.Name)
	keys.Opposed, keys.CheckedAbsences = hashObject("unpublish", request.Name), hashAbsence("name", request.Name)
	if request.ChangesOptions {
		keys.Opposed = append(keys.Opposed, keys.Checked...) // A repetition would revert the later publish.
		keys.MarkedByAttempt = hashObject("options", request.Name)
	}
	return keys
}

func getUnpublishKeys(_ Call, request *pb.ChangeNameRequest) Keys {
	return Keys{
		Marked: hashObject("unpublish", request.Name), Checked: hashObject("publish", request.Name),
		MarkedAbsences: hashAbsence("name", request.Name),
	}
}

func getTransferKeys(_ Call, request *pb.ChangeNameRequest) Keys {
	keys := makeExclusiveKeys("owner", request.Name)
	keys.Checked = slices.Concat(keys.Checked, hashObject("grant", request.Name, request.NewOwner),
		hashObject("owner's release", request.Name), hashObject("publish", request.Name))
	keys.MarkedInDurability, keys.MarkedByAttempt = keys.Marked, hashObject("grantees", request.Name)
	keys.CheckedAbsences = hashObject("dependent", request.Name) // A transfer ends the guests of the former owner.
	return addNameChecks(addGroupAccessChecks(keys, request.Name, request.NewOwner), request.Name)
}

func getGrantKeys(_ Call, request *pb.ProjectRequest) Keys {
	return addNameChecks(makeExclusiveKeys("grant", request.Project, request.Grant.GetUser()), request.Project, request.Grant.GetUser())
}

func getProjectSubtrees(request *pb.ProjectRequest) subtrees {
	selected := subtrees{name: request.Project}
	for _, path := range request.Paths {
		selected.paths = append(selected.paths, names.JoinProjectPath(path.Collection, path.Path))
	}
	return selected
}

// listCollectionAbsences returns a key for each collection that request names in its project.
func listCollectionAbsences(request *pb.ProjectRequest) (keys []uint64) {
	for _, path := range request.Paths {
		keys = append(keys, hashAbsence("items", request.Project, path.Collection)...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// listOptionKeys returns the keys that a change of the exclusions marks, for the collections of projectPaths.
func listOptionKeys(projectPaths [][]byte) (keys []uint64) {
	for _, path := range projectPaths {
		collection, _ := names.SplitProjectPath(path)
		keys = append(keys, hashObject("options", collection)...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// getAdditionKeys checks no accepted removal, because read_version fences an addition.
func getAdditionKeys(call Call, request *pb.ProjectRequest) Keys {
	selected := getProjectSubtrees(request)
	for _, collection := range call.LinkedCollections {
		selected.paths = append(selected.paths, []byte(collection))
	}
	keys := Keys{
		Marked: selected.listMarkedKeys("add"), CheckedAbsences: listCollectionAbsences(request),
		Checked: append(getProjectSubtrees(request).listCheckedKeys("update"), listOptionKeys(selected.paths)...),
	}
	// A prepared command stages its items when it runs, so no later addition outdates that stage.
	if call.IsPrepared {
		// Every update marks the root key against removals. Its "update" keys tell whether it overlaps this addition.
		rootKey := hashObject("add", request.Project)[0]
		additionKeys := slices.DeleteFunc(getProjectSubtrees(request).listCheckedKeys("add"), func(key uint64) bool { return key == rootKey })
		keys.Checked = slices.Concat(keys.Checked, additionKeys, hashObject("grantees", request.Project))
	}
	return keys
}

// getItemUpdateKeys marks the compared paths, because an update without differences outdates no stage.
func getItemUpdateKeys(call Call, request *pb.ProjectRequest) Keys {
	if request.Mirroring.GetDryRun() {
		return Keys{}
	}
	whole, updated := subtrees{request.Project, [][]byte{nil}}, subtrees{request.Project, call.UpdatedPaths}
	keys := Keys{
		Marked: whole.listMarkedKeys("add"), MarkedByAttempt: updated.listMarkedKeys("update"),
		Checked: append(updated.listCheckedKeys("update"), listOptionKeys(updated.paths)...),
	}
	if call.IsPrepared {
		keys.Checked = append(keys.Checked, hashObject("grantees", request.Project)...)
	}
	if request.JobId != 0 {
		keys.Checked = append(keys.Checked, listScheduleKeys(request.JobCollectionId)...)
	}
	return keys
}

func getRemovalKeys(_ Call, request *pb.ProjectRequest) Keys {
	additionKeys := getProjectSubtrees(request).listCheckedKeys("add")
	return addNameChecks(Keys{
		Checked:        append(additionKeys, hashObject("tag", request.Project)...),
		MarkedAbsences: listCollectionAbsences(request),
	}, getUntaggedName(request.Project))
}

// getTagKeys also marks the untagged name, because a removal from that withdraws from every tag.
func getTagKeys(_ Call, request *pb.HoldProjectRequest) Keys {
	name := names.JoinTaggedName(request.Project, request.Tag)
	marked := slices.Concat(hashObject("tag", name), hashObject("tag", request.Project))
	return addNameChecks(Keys{Marked: marked, Opposed: hashObject("delete tag", name), CheckedAbsences: hashAbsence("tag", name)}, request.Project)
}

func getTagDeletionKeys(_ Call, request *pb.TagRequest) Keys {
	name := names.JoinTaggedName(request.Project, request.Tag)
	return addNameChecks(Keys{
		Marked: hashObject("delete tag", name), Checked: hashObject("tag", name), MarkedAbsences: hashAbsence("tag", name),
		CheckedAbsences: hashObject("dependent", name),
	}, request.Project)
}

func getProtectKeys(selected subtrees) Keys {
	return Keys{Marked: selected.listMarkedKeys("protect"), Opposed: selected.listCheckedKeys("release")}
}

// getItemProtectKeys is getProtectKeys for single entries. A pinned directory is not affected by releases within it.
func getItemProtectKeys(selected subtrees) Keys {
	return Keys{Marked: selected.listMarkedKeys("protect"), Opposed: selected.listCoveringKeys("release")}
}

func getStageKeys(call Call, request *pb.OpenStageRequest) Keys {
	if request.FirstStageId != 0 {
		return Keys{} // The stage omits what was released after the first one.
	}
	keys := getProtectKeys(subtrees{request.CollectionId, [][]byte{request.Path}})
	return addRetentionFence(keys, call, request.RetainUntilNs)
}

func getRetentionKeys(call Call, request *pb.ExtendRetentionRequest) Keys {
	if request.VerifiesCopies && request.RetainUntilNs == 0 {
		return Keys{} // It neither cancels nor prevents a release.
	}
	selected := getFileSubtrees(request.Files)
	keys := getItemProtectKeys(selected)
	keys.Checked = listAgentAuthorityKeys(call)
	if request.PinsCopies {
		keys.Fences = listPinFences(selected)
	}
	return addRetentionFence(keys, call, request.RetainUntilNs)
}

// listPinFences returns the key that each project's protect marks for a collection, even if it pins nothing.
func listPinFences(selected subtrees) []uint64 { return hashObject("pins", selected.name) }

func getFileSubtrees(files []*pb.FileVersion) (selected subtrees) {
	for _, file := range files {
		selected.name, selected.paths = file.CollectionId, append(selected.paths, file.Path)
	}
	return selected
}

// getLinkKeys marks nothing, because MarkProtectedPaths precedes the call. A release aborts the stage of a snapshot,
// but not the session of a project.
func getLinkKeys(_ Call, request *pb.LinkCopiesRequest) Keys {
	if request.Purpose != pb.SessionPurpose_SESSION_PURPOSE_PROJECT {
		return Keys{}
	}
	selected := getFileSubtrees(request.Files)
	return Keys{Checked: selected.listCoveringKeys("release"), Fences: listPinFences(selected)}
}

func getCommitKeys(call Call, request *pb.CommitStripeRequest) Keys {
	link := &pb.LinkCopiesRequest{Purpose: request.Purpose}
	for _, item := range request.Items {
		if item.GetFile() != nil {
			link.Files = append(link.Files, item.File)
		}
	}
	return getLinkKeys(call, link)
}

// getProtectedPathKeys checks nothing for a snapshot, whose stage omits what is released.
func getProtectedPathKeys(_ Call, request *pb.MarkProtectedPathsRequest) Keys {
	selected := subtrees{request.CollectionId, request.Paths}
	if request.IsForProject {
		keys := getItemProtectKeys(selected)
		keys.MarkedByAttempt = listPinFences(selected)
		return keys
	}
	return Keys{Marked: selected.listMarkedKeys("protect")}
}

func getSnapshotKeys(call Call, request *pb.CommitSnapshotRequest) Keys {
	return Keys{Marked: hashObject("snapshots", request.CollectionId), Checked: listAgentAuthorityKeys(call)}
}

func getPruneKeys(call Call, request *pb.PruneSnapshotsRequest) Keys {
	if request.DryRun {
		return Keys{}
	}
	undoKeys := subtrees{call.CollectionID, [][]byte{nil}}.listCheckedKeys("undo")
	return addTransferFence(Keys{
		Marked: hashObject("prune", call.CollectionID),
		Checked: slices.Concat(
			hashObject("snapshots", call.CollectionID), undoKeys, listAuthorityKeys(call, request.Collection)),
		Opposed: hashObject("undo prunes", call.CollectionID),
	}, request.Collection)
}

func getCopyUpdateKeys(call Call, request *pb.UpdateCopiesRequest) Keys {
	selected := subtrees{call.CollectionID, [][]byte{request.Path}}
	if request.Action == pb.CopyAction_COPY_ACTION_RESTORE {
		keys := Keys{Marked: selected.listMarkedKeys("undo"), Opposed: selected.listCheckedKeys("release")}
		// Periodic prunes must not restart a long undo. The sweep releases again what a late batch keeps.
		if !call.HasProposed {
			keys.Checked = hashObject("prune", call.CollectionID)
		}
		return keys
	}
	keys := Keys{Marked: selected.listMarkedKeys("release"), Opposed: selected.listCheckedKeys("undo")}
	// A release that a protect overtakes between two batches starts again. One that may have ended does not.
	if call.HasProposed {
		keys.Checked = selected.listCheckedKeys("protect")
	} else {
		keys.Opposed = append(keys.Opposed, selected.listCheckedKeys("protect")...)
	}
	keys.Checked = append(keys.Checked, listAuthorityKeys(call, request.Collection)...)
	return addTransferFence(keys, request.Collection)
}

// getNarrowingKeys omits the region, since narrowings to any two regions change or exclude each other's rules.
func getNarrowingKeys(_ Call, request *pb.NarrowRegionRequest) Keys {
	selected := subtrees{request.CollectionId, request.Paths}
	switch request.Step {
	case pb.NarrowingStep_NARROWING_STEP_BEGIN, pb.NarrowingStep_NARROWING_STEP_CANCEL:
		return Keys{Marked: selected.listMarkedKeys("narrow"), Checked: selected.listCheckedKeys("narrow")}
	default:
		return Keys{} // A confirmation names the version of the rules that it has checked.
	}
}
