package commandorder

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// Flags are the properties of an ordered method.
type Flags uint8

const (
	// AppliedOnce gives the call's proposal a request ID, so that a retry gets the first result.
	AppliedOnce Flags = 1 << iota
	// Forwardable states that another core may propose for the call. Any other call that succeeds without
	// a proposal still commits its marks.
	Forwardable
	// SeparateCommand makes each call a command of its own, because one user command has calls that conflict.
	SeparateCommand
	// EndsAccess exempts a call from its checks once it has been stale MaxStaleCount times, so that other users
	// cannot block it with a stream of opposite commands.
	EndsAccess
)

// MaxStaleCount bounds the commits that contention adds to a call with EndsAccess.
const MaxStaleCount = 8

// Rule orders the calls of one method.
type Rule struct {
	Group raftgroup.ID
	Flags Flags
	// GetKeys takes a request of the method.
	GetKeys func(call Call, request any) Keys
}

func newRule[Request any](group raftgroup.ID, flags Flags, getKeys func(Call, Request) Keys) *Rule {
	return &Rule{group, flags, func(call Call, request any) Keys { return addJobFence(getKeys(call, request.(Request)), call) }}
}

const access, durability = raftgroup.Access, raftgroup.Durability

// rules has every method that a later command can oppose. classification_test.go says why no other needs a rule.
var rules = map[string]*Rule{
	pb.Membership_InviteSite_FullMethodName:               newRule(access, AppliedOnce, getSiteKeys),
	pb.Membership_UpdateSite_FullMethodName:               newRule(access, AppliedOnce, getSiteKeys),
	pb.Membership_BookAbsence_FullMethodName:              newRule(access, AppliedOnce, getSiteKeys),
	pb.Membership_ResumeSite_FullMethodName:               newRule(access, AppliedOnce, getSiteKeys),
	pb.Membership_LeaveSite_FullMethodName:                newRule(access, AppliedOnce, getSiteKeys),
	pb.Membership_DeclareSiteLost_FullMethodName:          newRule(access, AppliedOnce, getSiteKeys),
	pb.Membership_ApproveSite_FullMethodName:              newRule(access, AppliedOnce, getApprovalKeys),
	pb.Suspension_ApproveNames_FullMethodName:             newRule(access, AppliedOnce|SeparateCommand, getNameApprovalKeys),
	pb.Membership_AddUser_FullMethodName:                  newRule(access, AppliedOnce, getUserKeys),
	pb.Membership_SetUserDisabled_FullMethodName:          newRule(access, AppliedOnce, getUserRestrictionKeys),
	pb.Membership_RevokeCredentials_FullMethodName:        newRule(access, AppliedOnce, getRevocationKeys),
	pb.Instances_RegisterNode_FullMethodName:              newRule(access, AppliedOnce, getNodeKeys),
	pb.Instances_SelectInstance_FullMethodName:            newRule(access, AppliedOnce, getNodeKeys),
	pb.Membership_SignInUser_FullMethodName:               newRule(access, AppliedOnce, getSignInKeys),
	pb.Publishing_RegisterCollection_FullMethodName:       newRule(access, 0, getPublishKeys),
	pb.Catalog_UnpublishCollection_FullMethodName:         newRule(access, 0, getUnpublishKeys),
	pb.Catalog_TransferName_FullMethodName:                newRule(access, 0, getTransferKeys),
	pb.Catalog_AddGrant_FullMethodName:                    newRule(access, 0, getGrantAdditionKeys),
	pb.Catalog_RevokeGrant_FullMethodName:                 newRule(access, Forwardable|EndsAccess, getGrantRevocationKeys),
	pb.Catalog_AddItems_FullMethodName:                    newRule(access, Forwardable, getAdditionKeys),
	pb.Catalog_StreamAddItems_FullMethodName:              newRule(access, Forwardable, getAdditionKeys),
	pb.Catalog_UpdateItems_FullMethodName:                 newRule(access, 0, getItemUpdateKeys),
	pb.Catalog_StreamUpdateItems_FullMethodName:           newRule(access, 0, getItemUpdateKeys),
	pb.Catalog_RemoveItems_FullMethodName:                 newRule(access, Forwardable|EndsAccess, getRemovalKeys),
	pb.Catalog_StreamRemoveItems_FullMethodName:           newRule(access, Forwardable|EndsAccess, getRemovalKeys),
	pb.Catalog_CreateProject_FullMethodName:               newRule(access, 0, getProjectCreationKeys),
	pb.ProjectDeletion_DeleteProject_FullMethodName:       newRule(access, 0, getDeletionKeys),
	pb.Groups_CreateGroup_FullMethodName:                  newRule(access, 0, getNameKeys),
	pb.Groups_DeleteGroup_FullMethodName:                  newRule(access, 0, getDeletionKeys),
	pb.Descriptions_DescribeProject_FullMethodName:        newRule(access, 0, getDescriptionKeys),
	pb.Guests_CreateGuest_FullMethodName:                  newRule(access, 0, getGuestKeys),
	pb.Guests_SetGuestPolicy_FullMethodName:               newRule(access, 0, getGuestPolicyKeys),
	pb.Tags_HoldProject_FullMethodName:                    newRule(access, 0, getTagKeys),
	pb.Tags_DeleteTag_FullMethodName:                      newRule(access, 0, getTagDeletionKeys),
	pb.StorageMaintenance_ChangeDisk_FullMethodName:       newRule(durability, AppliedOnce, getDiskKeys),
	pb.StorageMaintenance_DeclareStoreLost_FullMethodName: newRule(durability, AppliedOnce, getNodeKeys),
	pb.StorageMaintenance_UpdateCopies_FullMethodName:     newRule(durability, 0, getCopyAttemptKeys),
	pb.Durability_ExtendRetention_FullMethodName:          newRule(durability, 0, getRetentionKeys),
	pb.Durability_MarkProtectedPaths_FullMethodName:       newRule(durability, 0, getProtectedPathKeys),
	pb.Blobs_LinkCopies_FullMethodName:                    newRule(durability, 0, getLinkKeys),
	pb.Durability_CommitStripe_FullMethodName:             newRule(durability, 0, getCommitKeys),
	pb.Snapshots_OpenStage_FullMethodName:                 newRule(durability, 0, getStageKeys),
	pb.Snapshots_CommitSnapshot_FullMethodName:            newRule(durability, 0, getSnapshotKeys),
	pb.Snapshots_PruneSnapshots_FullMethodName:            newRule(durability, 0, getPruneKeys),
	pb.Snapshots_UndoPrunes_FullMethodName:                newRule(durability, AppliedOnce, getPruneUndoKeys),
	pb.Archives_HoldArchive_FullMethodName:                newRule(durability, 0, getArchiveKeys),
	pb.Quotas_SetQuota_FullMethodName:                     newRule(durability, AppliedOnce, getQuotaKeys),
	pb.Jobs_CreateJob_FullMethodName:                      newRule(durability, AppliedOnce, getJobCreationKeys),
	pb.Jobs_CancelJob_FullMethodName:                      newRule(durability, AppliedOnce, getJobCancellationKeys),
	pb.Regions_NarrowRegion_FullMethodName:                newRule(durability, SeparateCommand, getNarrowingKeys),
}

// GetRule returns nil for a method that is not ordered.
func GetRule(fullMethodName string) *Rule { return rules[fullMethodName] }

// orderedVariants are the log commands that carry the effect of an ordered call. Its other proposals, such as
// staged items or the end of a failed attempt, apply regardless.
var orderedVariants = map[protoreflect.Name]bool{
	"invite_site": true, "update_site": true, "book_absence": true, "resume_site": true, "leave_site": true,
	"declare_site_lost": true, "approve_site": true, "add_user": true, "set_user_disabled": true,
	"revoke_credentials": true, "register_node": true, "select_instance": true, "sign_in_user": true,
	"approve_names": true,

	"register_collection": true, "unpublish_collection": true, "transfer_name": true, "approve_transfer": true,
	"add_grant": true, "revoke_grant": true, "publish_stage": true, "remove_items": true, "accept_hold": true,
	"confirm_items": true,
	"delete_tag":    true, "create_project": true, "delete_project": true, "create_group": true, "delete_group": true,
	"describe_project": true, "add_guest": true, "set_guest_policy": true,

	"change_disk": true, "update_store": true, "update_copies": true, "open_stage": true, "commit_stage": true,
	"prune_snapshots": true, "narrow_region": true, "link_copies": true, "commit_stripe": true,
	"create_job": true, "create_job_parts": true, "cancel_job": true, "exclude_from_jobs": true, "include_in_jobs": true,
	"archive_versions": true, "undo_prunes": true, "set_quota": true,
}

// IsOrderedVariant reports whether the log command message, which may be nil, is one of orderedVariants.
func IsOrderedVariant(message proto.Message) bool {
	if message == nil {
		return false
	}
	reflected := message.ProtoReflect()
	variants := reflected.Descriptor().Oneofs().ByName("command")
	if variants == nil {
		return false
	}
	field := reflected.WhichOneof(variants)
	return field != nil && (orderedVariants[field.Name()] ||
		field.Message() != nil && IsOrderedVariant(reflected.Get(field).Message().Interface()))
}
