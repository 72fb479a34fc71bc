package suspension

import (
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// exemptions are the parts of the suspension that do not apply to a call. Without any, a call is refused while its
// caller's site or anything that its request names is suspended.
type exemptions uint8

const (
	// ignoresSite serves the callers of a suspended site.
	ignoresSite exemptions = 1 << iota
	// ignoresNames serves suspended collections and projects.
	ignoresNames
	// servesOwner serves a suspended collection or project to its owner.
	servesOwner
	// ignoresItems serves a project whatever collections it draws on.
	ignoresItems

	ignoresAll = ignoresSite | ignoresNames
)

var exemptionsByMethod = map[string]exemptions{
	// These confirm, and check their callers themselves.
	pb.Suspension_GetRestoreStatus_FullMethodName: ignoresAll,
	pb.Suspension_ConfirmSite_FullMethodName:      ignoresAll,

	// With this, a node or profile leaves a restore that was undone.
	pb.Histories_CheckHistory_FullMethodName: ignoresAll,

	// These only end access.
	pb.Membership_RevokeCredentials_FullMethodName: ignoresAll,
	pb.Catalog_RevokeGrant_FullMethodName:          ignoresAll,
	pb.Catalog_RemoveItems_FullMethodName:          ignoresAll,
	pb.Catalog_StreamRemoveItems_FullMethodName:    ignoresAll,

	// With these, administrators make a federation run again.
	pb.Durability_GetFederationStatus_FullMethodName:         ignoresAll,
	pb.Durability_ListStripes_FullMethodName:                 ignoresAll,
	pb.Instances_SelectInstance_FullMethodName:               ignoresAll,
	pb.Keys_GetKeyEpoch_FullMethodName:                       ignoresAll,
	pb.Membership_BookAbsence_FullMethodName:                 ignoresAll,
	pb.Membership_DeclareSiteLost_FullMethodName:             ignoresAll,
	pb.Membership_GetUser_FullMethodName:                     ignoresAll,
	pb.Membership_ListAdmissions_FullMethodName:              ignoresAll,
	pb.Membership_ListUsers_FullMethodName:                   ignoresAll,
	pb.Membership_ResumeSite_FullMethodName:                  ignoresAll,
	pb.Membership_UpdateSite_FullMethodName:                  ignoresAll,
	pb.NodeReporter_GetNodeReport_FullMethodName:             ignoresAll,
	pb.ReplicaAdministration_BackUp_FullMethodName:           ignoresAll,
	pb.ReplicaAdministration_GetReplicaStatus_FullMethodName: ignoresAll,
	pb.ReplicaAdministration_RecordExport_FullMethodName:     ignoresAll,
	pb.ReplicaAdministration_TrustDisk_FullMethodName:        ignoresAll,
	pb.StorageMaintenance_ChangeDisk_FullMethodName:          ignoresAll,
	pb.StorageMaintenance_CheckManifests_FullMethodName:      ignoresAll,
	pb.StorageMaintenance_DeclareStoreLost_FullMethodName:    ignoresAll,
	pb.StorageMaintenance_GetStorageSites_FullMethodName:     ignoresAll,
	pb.StorageMaintenance_ListStoreOutages_FullMethodName:    ignoresAll,

	// With these, owners correct what they are to confirm. A transferred name stays suspended.
	pb.Catalog_CreateProject_FullMethodName:         ignoresNames,
	pb.Groups_CreateGroup_FullMethodName:            ignoresNames,
	pb.Groups_DeleteGroup_FullMethodName:            ignoresNames,
	pb.ProjectDeletion_DeleteProject_FullMethodName: servesOwner | ignoresItems,
	pb.Descriptions_DescribeProject_FullMethodName:  servesOwner | ignoresItems,
	pb.Guests_SetGuestPolicy_FullMethodName:         servesOwner,
	pb.Catalog_TransferName_FullMethodName:          ignoresNames,
	pb.Catalog_UnpublishCollection_FullMethodName:   ignoresNames,
	pb.Publishing_RegisterCollection_FullMethodName: ignoresNames,
	pb.Regions_NarrowRegion_FullMethodName:          servesOwner,
	pb.Snapshots_UndoPrunes_FullMethodName:          servesOwner,
	pb.Tags_DeleteTag_FullMethodName:                servesOwner | ignoresItems,

	// These only read.
	pb.Catalog_Authorize_FullMethodName:             servesOwner,
	pb.Catalog_GetName_FullMethodName:               servesOwner | ignoresItems,
	pb.Catalog_GetTotals_FullMethodName:             servesOwner,
	pb.Catalog_List_FullMethodName:                  servesOwner,
	pb.Catalog_LocateRanges_FullMethodName:          servesOwner,
	pb.Catalog_ReadAudit_FullMethodName:             servesOwner,
	pb.Catalog_ResolveFetch_FullMethodName:          servesOwner,
	pb.Catalog_Stat_FullMethodName:                  servesOwner,
	pb.Descriptions_GetDescription_FullMethodName:   servesOwner | ignoresItems,
	pb.Groups_GetGrants_FullMethodName:              servesOwner | ignoresItems,
	pb.Regions_ListRegionRules_FullMethodName:       servesOwner,
	pb.Regions_ResolveRegions_FullMethodName:        servesOwner,
	pb.Snapshots_ListSnapshots_FullMethodName:       servesOwner,
	pb.Suspension_DescribeCollection_FullMethodName: servesOwner,
	pb.Tags_ListServingProjects_FullMethodName:      servesOwner,
	pb.Tags_ListTags_FullMethodName:                 servesOwner | ignoresItems,
	pb.Tags_StreamServingProjects_FullMethodName:    servesOwner,

	// The reads of a grantee are checked.
	pb.Catalog_AddGrant_FullMethodName: ignoresItems,
}

func getExemptions(fullMethodName string, request proto.Message) exemptions {
	switch request := request.(type) {
	case *pb.SetUserDisabledRequest:
		if request.Disabled {
			return ignoresAll
		}
	case *pb.SetGuestPolicyRequest:
		if request.Policy == pb.GuestPolicy_GUEST_POLICY_FORBIDDEN {
			return ignoresAll
		}
	case *pb.GetUserRequest:
		if request.Subject != nil {
			return ignoresNames
		}
	case *pb.UpdateCopiesRequest:
		if request.Action == pb.CopyAction_COPY_ACTION_RESTORE {
			return servesOwner
		}
	case *pb.RegisterNodeRequest: // Its name is a node's.
		return ignoresNames
	}
	return exemptionsByMethod[fullMethodName]
}

// createsCredentials reports whether a gateway sends request for a caller whom the request does not identify.
func createsCredentials(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.SignInUserRequest:
		return request.ReplacedSession == nil // Otherwise it is part of a renewal.
	case *pb.RedeemTokenRequest, *pb.RegisterPublisherRequest:
		return true
	}
	return false
}
