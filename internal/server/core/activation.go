package core

import (
	"path"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// checkActiveVersion refuses the methods that a federation below version.Minimum does not need in order to
// activate. Every other handler may therefore propose the commands of version.Minimum.
func checkActiveVersion(activeVersion uint32, fullMethodName string) error {
	if activeVersion >= version.Minimum || isServedBeforeActivation(fullMethodName) {
		return nil
	}
	return errcode.New(errcode.Unavailable, "the federation is being upgraded from version %d, and serves requests again once "+
		"version %d is active; 'fedstore status' names the nodes that it waits for", activeVersion, version.Supported)
}

// isServedBeforeActivation selects replication, `status`, the renewal of certificates, and the commands that
// remove a lost node or change an address.
func isServedBeforeActivation(fullMethodName string) bool {
	switch getServiceName(fullMethodName) {
	case pb.Clock_ServiceDesc.ServiceName, pb.Commands_ServiceDesc.ServiceName, pb.Endorsements_ServiceDesc.ServiceName,
		pb.Histories_ServiceDesc.ServiceName, pb.LogWitness_ServiceDesc.ServiceName, pb.StoreProbes_ServiceDesc.ServiceName:
		return true
	}
	switch fullMethodName {
	case pb.Membership_GetDirectory_FullMethodName, pb.Membership_GetUser_FullMethodName,
		pb.Membership_GetPublisher_FullMethodName, pb.Membership_DeclareSiteLost_FullMethodName,
		pb.Membership_UpdateSite_FullMethodName, pb.Instances_ClaimEpoch_FullMethodName,
		pb.Durability_GetFederationStatus_FullMethodName, pb.Durability_ReportStore_FullMethodName,
		pb.StorageMaintenance_GetStorageSites_FullMethodName, pb.StorageMaintenance_DeclareStoreLost_FullMethodName:
		return true
	}
	return isServedByDissenter(fullMethodName)
}

func getServiceName(fullMethodName string) string { return path.Base(path.Dir(fullMethodName)) }
