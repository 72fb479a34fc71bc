package commandorder

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// unorderedMethods lists the methods without a rule, by the reason why a repeated or late call overrides nothing.
var unorderedMethods = map[string]string{
	"it proposes nothing": `GetBlockedRead PlanBlobs GetName ListNames Stat List ResolveFetch LocateRanges Authorize
		ReadAudit ReadSiteAudit GetVoterTime GetReadIndexes RequestBackup SendEnvelopes SendSnapshot GetHashes
		ReportVoterSet ListDeletions GetStripe ListStripes GetFederationStatus RenewCertificate GetInstance GetKeyEpoch
		WatchKeyState ProveShares GetPartials GetAnnouncedPartials CheckManifests GetDirectory GetPublisher
		GetSiteRelease ListAdmissions ListAgents ListUsers GetUser ListProbeResults GetReachReport CheckAddress ExchangeAddresses
		ResolveRegions ListRepairs ListStoreGroups AcquireBandwidth ReportForeground CheckStore CheckStripes GetReplicaStatus TrustDisk
		BackUp ListSnapshots ListTags ListServingProjects IssueS3Credentials IssueConsoleLink GetNodeReport
		GetSnapshotProgress ListRegionRules WatchLog RaiseLogSizes GetLogSizes StreamServingProjects
		GetCachedDirectory GetReplicaExtract GetNewestBackup ListRestoreSources ReadSourceGroup ListStoredStripes CheckHistory CheckKeptGroup
		CheckPlacedFragment CheckDisks SaveManifestCopy GetManifestCopy GetRepairManifest ResolveLinkChain ResolvePinnedLink
		ListEndorsements OfferDirectory ReadLinkTargets ListStoreOutages GetClockHistory`,
	"it reads grants, descriptions or guests": `ListGroups GetGrants ListOwnedNames AuthorizeManager GetDescription
		SearchProjects AuthenticateGuest GetWebEndpoint`,
	"it reports on stored data, and logs at most what the state implies": `GetTotals CheckArchive BackUpArchive
		ConfirmArchive CheckArchivedPaths ListArchivedNodes InspectPath GetUsage`,
	"it names a job, which never becomes active again, or only reads jobs": `BeginJobAttempt ReportJob ListJobs WakeJobs`,
	"it names a history, and only a restore opposes it":                    `ConfirmSite ConfirmNames`,
	"it reads the suspension, or passes its command on": `GetRestoreStatus DescribeCollection CheckCollection
		ApplyRestoreRecord`,
	"it only calls other methods, and passes its command on": `Publish Protect Compact ScanPaths ResolveLinks EnrollUser
		SignIn EnrollNode Republish`,
	"it names a protect session or a stage": `ReserveStripes ReassignGroups AbortStripe RenewSession
		EndSession SwitchStripes StageScan`,
	"it names the epoch, generation, version or index that it has read": `PublishChanges
		ClaimEpoch SubmitKeyCommand ReturnSite ApproveRelease ConfirmDeletions FinishRepairs ReportDamage AdoptGroup
		PlanCompaction FinishCompaction RecordExport GetStorageSites`,
	"it needs a token or a generation that the opposite command invalidates": `JoinSite RedeemToken RegisterPublisher`,
	"it has a request ID and no opposite":                                    `FreezeProject BeginEpoch`,
	"the next periodic call replaces its effect":                             `ReportStore AdmitUpload AdmitDownload`,
}

// unorderedVariants is the same for the log commands that are not in orderedVariants.
var unorderedVariants = map[string]string{
	"it names a job, which never becomes active again":  `fence_job begin_job_attempt report_job`,
	"it names the log index at which its protect began": `end_exclusions`,
	"it names a history, and only a restore opposes it": `confirm_site confirm_names`,
	"it names a protect session, a stage or an attempt": `reserve_stripes reassign_groups abort_stripe
		renew_session end_session switch_stripes stage_entries stage_items abandon_stages change_holds`,
	"it names the epoch, generation, version or index that it has read": `apply_changes clear_collection key claim_epoch
		set_site_state set_voters sync_sites activate_version reserve_repairs finish_repairs report_damage adopt_group
		confirm_deletions clear_garbage_marks delete_replaced_stripes approve_release prune_items
		sync_usage fence_sweep mark_project_items change_link_targets`,
	"it needs a token or a generation that the opposite command invalidates": `join_site redeem_token register_publisher`,
	"it changes no item, and each update of a schedule replaces it":          `record_duplicates`,
	"it has no opposite": `create_federation freeze_project begin_epoch`,
	"Apply checks that it is due": `complete_leave expire_grants summarize_stripes begin_sweep sweep_paths sweep_blobs
		finish_sweep charge_trailers`,
}

func listNames(namesByReason map[string]string) map[protoreflect.Name]bool {
	set := map[protoreflect.Name]bool{}
	for _, text := range namesByReason {
		for name := range strings.FieldsSeq(text) {
			set[protoreflect.Name(name)] = true
		}
	}
	return set
}

func TestEveryMethodIsClassified(t *testing.T) {
	unordered := listNames(unorderedMethods)
	protoregistry.GlobalFiles.RangeFilesByPackage("fedstore.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				name := service.Methods().Get(methodIndex).Name()
				fullName := fmt.Sprintf("/%s/%s", service.FullName(), name)
				assert.NotEqual(t, unordered[name], GetRule(fullName) != nil,
					"%s must be in exactly one of rules and unorderedMethods", fullName)
				delete(unordered, name)
			}
		}
		return true
	})
	assert.Empty(t, unordered, "unorderedMethods has methods that do not exist")
}

func TestEveryLogCommandIsClassified(t *testing.T) {
	unordered, orderedCount := listNames(unorderedVariants), 0
	var checkVariants func(protoreflect.MessageDescriptor)
	checkVariants = func(message protoreflect.MessageDescriptor) {
		fields := message.Oneofs().ByName("command").Fields()
		for i := range fields.Len() {
			switch field := fields.Get(i); {
			case orderedVariants[field.Name()]:
				orderedCount++
			case unordered[field.Name()]:
				delete(unordered, field.Name())
			case field.Message() != nil && field.Message().Oneofs().ByName("command") != nil:
				checkVariants(field.Message())
			default:
				t.Errorf("%s is in neither orderedVariants nor unorderedVariants", field.FullName())
			}
		}
	}
	for _, command := range []proto.Message{&pb.AccessCommand{}, &pb.DurabilityCommand{}, &pb.IndexCommand{}} {
		checkVariants(command.ProtoReflect().Descriptor())
	}
	assert.Empty(t, unordered, "unorderedVariants has commands that do not exist or are ordered")
	assert.Len(t, orderedVariants, orderedCount)
}
